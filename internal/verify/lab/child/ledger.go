package child

import (
	"encoding/json"
	"fmt"
	"strconv"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/player"
)

// ledgerEncoder writes a record.Ledger without reflection. It runs on the root's
// loop for every entry, so its cost would count as the root's own.
type ledgerEncoder struct {
	metered bool // lines have the ceiling
	buffer  []byte
	fields  []field // by position in State.Enclaves
}

// field is an enclave's part of the last line. Most entries change few of them.
type field struct {
	name string
	held power.Watts
	text []byte
	key  int // bytes of text
}

func (f *field) of(e *state.Enclave) []byte {
	if f.name != e.Name {
		quoted, _ := json.Marshal(e.Name) // every string has an encoding
		*f = field{name: e.Name, held: -1, text: append(quoted, ':'), key: len(quoted) + 1}
	}
	if f.held != e.Held {
		f.held, f.text = e.Held, strconv.AppendInt(f.text[:f.key], int64(e.Held), 10)
	}
	return f.text
}

// line is valid until the next call.
func (l *ledgerEncoder) line(s *state.State, us int64) []byte {
	b := fmt.Appendf(l.buffer[:0], `{"t_us":%d,"revision":%d,"cap_w":%d,"floors_w":%d,"held_w":{`, us, s.Revision, s.Cap, s.Floors())
	for i, e := range s.Enclaves {
		if i == len(l.fields) {
			l.fields = append(l.fields, field{})
		}
		if i > 0 {
			b = append(b, ',')
		}
		b = append(b, l.fields[i].of(e)...)
	}
	b = append(b, '}')
	if l.metered {
		b = fmt.Appendf(b, `,"ceiling_w":%d`, s.Ceiling())
	}
	if limits := player.LimitsSet(s); len(limits) > 0 {
		encoded, _ := json.Marshal(limits) // every such map has an encoding
		b = append(append(b, `,"limits_w":`...), encoded...)
	}
	b = append(b, "}\n"...)
	l.buffer = b
	return b
}
