package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

// lapseDesk also keeps the last word on lapses.
type lapseDesk struct {
	*desk
	told wire.Lapses
}

func (d *lapseDesk) Send(to netip.AddrPort, m wire.Message) {
	if lapses, ok := m.(*wire.Lapses); ok {
		d.told = *lapses
	}
	d.desk.Send(to, m)
}

func TestLapsesArePassedOnAndThenForgotten(t *testing.T) {
	d := &lapseDesk{desk: newServingDesk(0)}
	d.out = d
	for _, step := range []struct {
		name     string
		left     time.Duration // of the node's lease
		reported []wire.OwnLapse
		wait     time.Duration
		unleased uint32
		lasted   time.Duration
	}{
		{"the lease has run out", -time.Second / 2, nil, 2 * lapseGap, 1, 0},
		{"an agent that keeps no list has a lease again", time.Second, nil, 2 * lapseGap, 0, time.Second / 2},
		{"a lapse fell between two reports", time.Second, []wire.OwnLapse{wire.NewOwnLapse(tick, 0)}, 2 * lapseGap, 0, tick},
		{"the agent has forgotten it", time.Second, nil, lapseMemory, 0, 0},
	} {
		d.reportThat(wire.Report{Until: d.now.Add(step.left), Lapses: step.reported})
		d.wait(step.wait)
		var lasted time.Duration
		for _, l := range d.told.Ended {
			lasted += l.Lasted * time.Duration(l.Nodes)
		}
		if d.told.Unleased != step.unleased || lasted != step.lasted {
			t.Errorf("%s: the leader is told %+v", step.name, d.told)
		}
	}
}
