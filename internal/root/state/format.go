package state

import (
	"reflect"
	"strconv"
	"sync"

	"wattlease/internal/base/datasheet"
)

// Format is a version of the log's entries, of the rules by which they are applied, and of snapshots.
//
// Roots are upgraded one at a time, and all of them must give the same state for the same log. So the leader
// writes entries of the newest format that every root knows. The first entry of a newer format switches
// every replica to that format's rules at the same index, and the state never goes back.
//
// A feature that is new in format 7 passes this gate in up to four ways:
//
//   - A kind of request has `format: Format7` in its table; see kinds.go. It is refused until the switch.
//   - A field anywhere in an entry has the tag `format:"7"`. It is dropped from entries of an older format,
//     as an older root drops it. A struct that is stored as an array can never gain a field.
//   - A rule that changes what an older entry would do asks `s.Format() >= Format7`.
//   - What it stores stays zero until the switch, and is left out of snapshots while it is zero. If it has a
//     first value, enterFormat7 sets that.
type Format uint8

// The formats that this version reads.
const (
	Format1 Format = iota + 1
	Format2
	Format3
	Format4
	Format5
	Format6
	Format7

	// OldestRunning is that of wire.OldestRelease. A root that does not know it takes no part, so no older entry is written.
	OldestRunning = Format6
	// Released is the newest format that a release has written. Its rules and its fields never change.
	Released = Format7
	Newest   = Format7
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
	from := s.Format()
	s.format = to
	if from < Format5 && to >= Format5 {
		s.enterFormat5()
	}
	if from < Format6 && to >= Format6 {
		s.enterFormat6()
	}
	if to >= Format7 {
		s.enterFormat7()
	}
}

// enterFormat5 converts a state of an older format, at the switch or when its backup is restored. A cluster that is
// created in format 5 never comes here.
func (s *State) enterFormat5() {
	s.markRemovedLimits()
}

// enterFormat6 does the same for format 6.
func (s *State) enterFormat6() {
	s.findReal()
}

// enterFormat7 does the same for format 7.
func (s *State) enterFormat7() {
	s.findUnlimited()
	s.keepAllReserves()
	s.findLongestWrites()
	s.findPromises()
}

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
func (r *Request) neededFormat() Format { return max(kinds[r.Kind].format, r.formatOfFields()) }

// formatOfFields tests for the newest format's fields first.
func (r *Request) formatOfFields() Format {
	if r.Notes.Dates != nil && len(r.Notes.Dates.Unsure) > 0 {
		return Format7
	}
	if r.Device != nil && isFormat6Device(*r.Device) || anyFormat6Device(r.Types) || r.Table != nil {
		return Format6
	}
	if r.Hold != (datasheet.HoldSpec{}) || r.Mode != "" || anyHold(r.Types) {
		return Format4
	}
	hasDays := r.Times != nil && r.Times.Daily != nil && r.Times.Daily.Days != 0
	if r.Circuit != "" || r.Band != 0 || hasDays || r.SetsRange() || r.Account != nil && r.Account.Role == gridRole {
		return Format4
	}
	return Format1
}

// dropFieldsOf clears every field that is tagged with the format, at any depth.
func dropFieldsOf(format Format, v reflect.Value) {
	if !typesWithFieldsOf()[format][v.Type()] {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			dropFieldsOf(format, v.Elem())
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if format.tags(field) {
				value.SetZero()
			} else if field.IsExported() || field.Anonymous {
				dropFieldsOf(format, value)
			}
		}
	default:
		for _, item := range v.Seq2() {
			dropFieldsOf(format, item)
		}
	}
}

func (f Format) tags(field reflect.StructField) bool {
	return field.Tag.Get("format") == strconv.Itoa(int(f))
}

// typesWithFieldsOf returns, for each format, the types in an entry that lead to a field with its tag.
// Long lists of other types are skipped.
var typesWithFieldsOf = sync.OnceValue(func() map[Format]map[reflect.Type]bool {
	found := map[Format]map[reflect.Type]bool{}
	for format := Format4; format <= Newest; format++ {
		found[format] = map[reflect.Type]bool{}
		findFieldsOf(format, reflect.TypeFor[*Command](), found[format])
	}
	return found
})

func findFieldsOf(format Format, t reflect.Type, found map[reflect.Type]bool) bool {
	if leads, seen := found[t]; seen {
		return leads
	}
	found[t] = true // meanwhile, for a type that contains itself
	leads := false
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		leads = findFieldsOf(format, t.Elem(), found)
	case reflect.Struct:
		for field := range t.Fields() {
			if format.tags(field) || (field.IsExported() || field.Anonymous) && findFieldsOf(format, field.Type, found) {
				leads = true
			}
		}
	default:
	}
	found[t] = leads
	return leads
}
