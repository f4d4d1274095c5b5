package state

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"testing"
)

var writeFixture = flag.Bool("write-fixture", false, "replace testdata/format-2-fields.cbor")

// everyField is a snapshot and a log entry with a value in every field that is stored. They
// make no sense as a cluster, but have the fields that last only for moments in a real one.
type everyField struct {
	Snapshot image
	Entry    Command
}

// A field that is renamed, removed or given another type would be dropped from stored data without a word.
func TestEveryFieldOfFormat2IsRead(t *testing.T) {
	const path = "testdata/format-2-fields.cbor"
	if *writeFixture {
		var filled everyField
		fill(reflect.ValueOf(&filled).Elem())
		must(0, os.WriteFile(path, encode(filled), 0o600))
	}
	stored := must(os.ReadFile(path))
	var read everyField
	var before, after any
	must(0, decoder.Unmarshal(stored, &read))
	must(0, decoder.Unmarshal(stored, &before))
	must(0, decoder.Unmarshal(encode(read), &after))
	for _, field := range lostFields("", before, after) {
		t.Errorf("%s is no longer read", field)
	}
}

// lostFields returns the paths of the values in before that after lacks. It may have more.
func lostFields(path string, before, after any) (lost []string) {
	switch before := before.(type) {
	case map[any]any:
		kept, _ := after.(map[any]any)
		for key, value := range before {
			lost = append(lost, lostFields(fmt.Sprint(path, ".", key), value, kept[key])...)
		}
	case []any:
		kept, _ := after.([]any)
		if len(kept) != len(before) {
			return []string{path}
		}
		for i, value := range before {
			lost = append(lost, lostFields(fmt.Sprint(path, "[", i, "]"), value, kept[i])...)
		}
	default:
		if !reflect.DeepEqual(before, after) {
			return []string{path}
		}
	}
	return lost
}

// fill gives a value, and all that is stored in it, something other than zero.
func fill(v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[netip.AddrPort]():
		v.Set(reflect.ValueOf(netip.MustParseAddrPort("192.0.2.1:7401")))
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() && field.Tag.Get("cbor") != "-" {
				fill(value)
			}
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}
