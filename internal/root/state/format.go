package state

import (
	"cmp"
	"reflect"
	"sync"

	"wattlease/internal/base/datasheet"
)

// Format is a version of the log's entries, of the rules by which they are applied, and of snapshots.
//
// Roots are upgraded one at a time, and all of them must give the same state for the same log. So the leader
// writes entries of the newest format that every root knows. The first entry of a newer format switches
// every replica to that format's rules at the same index, and the state never goes back.
//
// A feature that is new in format 4 passes this gate in up to four ways:
//
//   - A kind of request has `format: Format4` in its table; see kinds.go. It is refused until the switch.
//   - A field anywhere in an entry has the tag `format:"4"`. It is dropped from entries of an older format,
//     as an older root drops it. A struct that is stored as an array can never gain a field.
//   - A rule that changes what an older entry would do asks `s.Format() >= Format4`.
//   - What it stores stays zero until the switch, and is left out of snapshots while it is zero. If it has a
//     first value, enterFormat4 sets that.
type Format uint8

// The formats that this version reads. It writes the last two.
const (
	Format1 Format = iota + 1
	Format2
	Format3
	Format4

	Newest = Format4
)

// Format returns the format whose rules are in force, and in which the state's snapshots are written.
func (s *State) Format() Format { return max(s.format, Format3) }

// FormatOf returns the Format of an encoded entry or snapshot, as package consensus takes it.
func FormatOf(data []byte) uint8 {
	var stored struct{ Format uint8 }
	_ = decoder.Unmarshal(data, &stored) // whoever applies the data reports any error
	return stored.Format
}

// raiseFormat comes before anything else that an entry does.
func (s *State) raiseFormat(to Format) {
	if to <= s.Format() {
		return
	}
	s.format = to
	s.enterFormat4()
}

// enterFormat4 converts a state of format 3, at the switch or when its backup is restored. A cluster that is
// created in format 4 never comes here.
func (s *State) enterFormat4() {}

// CheckFormat refuses a request that some root would not understand. The leader asks before it writes
// a request to the log, and nothing of a refused one is saved.
func (s *State) CheckFormat(r *Request) *Refusal {
	if r.neededFormat() <= s.Format() {
		return nil
	}
	return refuse(UpgradeUnfinished, "this change needs every root to run the new version; `wattlease status` names those that do not")
}

// neededFormat returns the oldest format in which the request means what its sender asked for. A new
// field counts here if the request would do harm without it.
func (r *Request) neededFormat() Format {
	if r.Hold != (datasheet.HoldSpec{}) || r.Mode != "" || anyHold(r.Types) {
		return Format4
	}
	hasDays := r.Times != nil && r.Times.Daily != nil && r.Times.Daily.Days != 0
	if r.Circuit != "" || r.Band != 0 || hasDays || r.SetsRange() || r.Account != nil && r.Account.Role == gridRole {
		return Format4
	}
	return cmp.Or(kinds[r.Kind].format, Format1)
}

// dropFormat4 clears every field with the tag `format:"4"`, at any depth.
func dropFormat4(v reflect.Value) {
	if !typesWithFormat4()[v.Type()] {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			dropFormat4(v.Elem())
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if isOfFormat4(field) {
				value.SetZero()
			} else if field.IsExported() || field.Anonymous {
				dropFormat4(value)
			}
		}
	default:
		for _, item := range v.Seq2() {
			dropFormat4(item)
		}
	}
}

func isOfFormat4(field reflect.StructField) bool { return field.Tag.Get("format") == "4" }

// typesWithFormat4 returns the types in an entry that lead to such a field, so that long lists of other types are skipped.
var typesWithFormat4 = sync.OnceValue(func() map[reflect.Type]bool {
	found := map[reflect.Type]bool{}
	findFormat4(reflect.TypeFor[*Command](), found)
	return found
})

func findFormat4(t reflect.Type, found map[reflect.Type]bool) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		found[t] = findFormat4(t.Elem(), found)
	case reflect.Struct:
		for field := range t.Fields() {
			if isOfFormat4(field) || (field.IsExported() || field.Anonymous) && findFormat4(field.Type, found) {
				found[t] = true
			}
		}
	default:
	}
	return found[t]
}
