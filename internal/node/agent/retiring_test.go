package agent

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestARetiringAgentAsksTheRootsThoughItHasGrants(t *testing.T) {
	b := newBench()
	b.reading.Retiring = true
	for seq := range uint64(10) {
		b.grant(7, 5, seq+1, 0)
		b.wait(time.Second / 2)
	}
	if b.announces < 4 || !b.announced.Retiring {
		t.Errorf("%d announcements, and the last is %+v", b.announces, b.announced)
	}
	for _, run := range []uint64{8, 7} {
		b.Receive(somewhere, &wire.Probe{Node: "n1", Echo: run, Counted: true})
		if last := b.writes[len(b.writes)-1]; last.Counted != (run == 7) {
			t.Errorf("after a word to run %d it wrote %+v", run, last)
		}
	}
}
