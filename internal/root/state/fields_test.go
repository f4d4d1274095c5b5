package state

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"reflect"
	"testing"
)

var writeFixture = flag.Bool("write-fixture", false, "keep the fields of the newest format in testdata")

// everyField is a snapshot and a log entry with a value in every field that is stored. They
// make no sense as a cluster, but have the fields that last only for moments in a real one.
type everyField struct {
	Snapshot image
	Entry    Command
}

// A field that is renamed, removed or given another type would be dropped from stored data without a word.
func TestEveryFieldOfEachFormatIsRead(t *testing.T) {
	if *writeFixture {
		var filled everyField
		fill(reflect.ValueOf(&filled).Elem())
		must(0, os.WriteFile(fmt.Sprintf("testdata/format-%d-fields.cbor", Newest), encode(filled), 0o600))
	}
	for format := Format2; format <= Released; format++ {
		path := fmt.Sprintf("testdata/format-%d-fields.cbor", format)
		stored := must(os.ReadFile(path))
		var read everyField
		must(0, decoder.Unmarshal(stored, &read))
		for _, field := range lostFields("", fieldsOf(stored), fieldsOf(encode(read))) {
			t.Errorf("%s of %s is no longer read", field, path)
		}
	}
}

// A field that came after the fixture would have nothing to keep it.
func TestTheNewestFormatsFixtureHasEveryField(t *testing.T) {
	if Newest != Released {
		t.Skip("a format gets its fixtures when it is released")
	}
	var filled everyField
	fill(reflect.ValueOf(&filled).Elem())
	path := fmt.Sprintf("testdata/format-%d-fields.cbor", Newest)
	for _, field := range lostFields("", fieldsOf(encode(filled)), fieldsOf(must(os.ReadFile(path)))) {
		t.Errorf("%s lacks %s, which needs a new format if that one is released", path, field)
	}
}

// An older root skips the fields that it does not know. If a newer root acted on one, their states would differ.
func TestAnEntryOfAnOlderFormatHasOnlyTheFieldsOfThatFormat(t *testing.T) {
	for format := Format3; format < Newest; format++ {
		var filled Command
		fill(reflect.ValueOf(&filled).Elem())
		filled.Format = format
		read := fieldsOf(must(DecodeCommand(filled.Encode())).Encode())
		released := fieldsOf(must(os.ReadFile(fmt.Sprintf("testdata/format-%d-fields.cbor", format))))["Entry"].(map[any]any)
		delete(released, "Format")
		for _, field := range lostFields("", read, released) {
			t.Errorf("%s is not in format %d, so it needs the tags `cbor:\",omitzero\" format:\"%d\"`", field, format, Newest)
		}
		for _, field := range lostFields("", released, read) {
			t.Errorf("%s is dropped, although format %d has it", field, format)
		}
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
			if field.IsExported() && field.Tag.Get("cbor") != "-" && field.Type != reflect.PointerTo(v.Type()) { // or it would never end
				fill(value)
			}
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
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
