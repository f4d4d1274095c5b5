package apiserver

import (
	"reflect"

	"wattlease/internal/config/cluster"
)

// hideTokens goes through all the texts of a change's body. The history, the logs and backups
// quote those, and viewers read the history. Refusing the body would let one job's name stop a scheduler's list.
func hideTokens(v reflect.Value) {
	switch v.Kind() {
	case reflect.String:
		v.SetString(cluster.HideTokens(v.String()))
	case reflect.Pointer:
		hideTokens(v.Elem())
	case reflect.Slice:
		for i := range v.Len() {
			hideTokens(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() { //nolint:modernize // v.Fields describes each, which doubles the time for a long list
			if field := v.Field(i); field.CanSet() {
				hideTokens(field)
			}
		}
	default:
	}
}
