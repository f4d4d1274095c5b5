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

func TestTheSharedFormatIsThatOfTheOldestReplica(t *testing.T) {
	w := newWorld(t, 1, 3)
	for i, h := range w.hosts {
		h.config.Format = uint8(3 + i)
	}
	w.startAll()
	w.settle()
	last := w.hosts[2].run
	if got := last.SharedFormat(); got != 3 {
		t.Errorf("replicas of formats 3 to 5 share %d", got)
	}
	w.route = only(func(m consensus.Message) bool {
		if m.From != 1 || m.To != 3 || !strings.Contains(m.String(), "hello") {
			return false
		}
		encoded, _ := m.AppendBinary(nil) // Send has checked it
		if err := m.UnmarshalBinary(encoded[:len(encoded)-1]); err != nil {
			t.Fatalf("a hello that names no format: %v", err)
		}
		last.Receive(m)
		return false
	})
	w.run(100 * ms)
	if got := last.SharedFormat(); got != 0 {
		t.Errorf("a replica that names no format shares %d", got)
	}
}
