package child

import (
	"encoding/json"
	"fmt"
	"strconv"

	"wattlease/internal/root/state"
	"wattlease/internal/verify/player"
)

// ledgerEncoder writes a record.Ledger without reflection. It runs on the root's
// loop for every entry, so its cost would count as the root's own.
type ledgerEncoder struct {
	buffer []byte
	keys   []key // by position in State.Enclaves
}

type key struct {
	name   string
	quoted []byte
}

// line is valid until the next call.
func (l *ledgerEncoder) line(s *state.State, us int64) []byte {
	b := fmt.Appendf(l.buffer[:0], `{"t_us":%d,"revision":%d,"cap_w":%d,"floors_w":%d,"held_w":{`, us, s.Revision, s.Cap, s.Floors())
	for i, e := range s.Enclaves {
		if i == len(l.keys) {
			l.keys = append(l.keys, key{})
		}
		k := &l.keys[i]
		if k.name != e.Name {
			k.name = e.Name
			k.quoted, _ = json.Marshal(e.Name) // every string has an encoding
		}
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendInt(append(append(b, k.quoted...), ':'), int64(e.Held), 10)
	}
	b = append(b, '}')
	if limits := player.LimitsSet(s); len(limits) > 0 {
		encoded, _ := json.Marshal(limits) // every such map has an encoding
		b = append(append(b, `,"limits_w":`...), encoded...)
	}
	b = append(b, "}\n"...)
	l.buffer = b
	return b
}
