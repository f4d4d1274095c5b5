package consensus_test

import (
	"strings"
	"testing"

	"wattlease/internal/root/consensus"
)

func FuzzMessage(f *testing.F) {
	w, kinds := newWorld(f, 1, 3), map[string]bool{}
	w.route = only(func(m consensus.Message) bool {
		if kind := strings.Fields(m.String())[1]; !kinds[kind] {
			kinds[kind] = true
			encoded, _ := m.AppendBinary(nil) // Send has checked it
			f.Add(encoded)
		}
		return true
	})
	w.startAll()
	w.settle()

	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second consensus.Message
		if first.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := first.AppendBinary(nil)
		if err != nil || second.UnmarshalBinary(encoded) != nil || first.String() != second.String() {
			t.Errorf("%v came back as %v: %v", first, second, err)
		}
	})
}
