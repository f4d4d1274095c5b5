package state

import (
	"reflect"
	"testing"
)

func TestEveryKindFillsEveryColumn(t *testing.T) {
	for name, kind := range kinds {
		for field, value := range reflect.ValueOf(kind.terms).Fields() {
			if value.IsZero() {
				t.Errorf("%s has no %s", name, field.Name)
			}
		}
		if kind.plan == nil || kind.bounds == nil {
			t.Errorf("%s lacks its plan or its bounds", name)
		}
	}
}
