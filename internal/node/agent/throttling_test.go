package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestWhatABoundCostsIsEstimatedWithinWhatIsKnown(t *testing.T) {
	clipped, doubtful, none := wire.Throttling{Permille: 400, Lack: 200}, wire.Throttling{Permille: 100, Lack: 50}, wire.Throttling{}
	for name, c := range map[string]struct {
		estimate wire.Throttling
		job      uint32
		draw     power.Watts
		lapses   bool
		want     usage
	}{
		"clipped peaks":                  {clipped, 1, 1900, false, usage{throttled: 0.4, withheld: 200, most: 1100, cause: wire.ByCap}},
		"no sign of throttling":          {doubtful, 1, 1900, false, usage{most: 440, cause: wire.ByCap}},
		"pinned under an earlier draw":   {wire.Throttling{Permille: 1000, Lack: 700}, 1, 2000, false, usage{throttled: 1, withheld: 700, least: 500, most: 1100, cause: wire.ByCap}},
		"pinned under another job's":     {wire.Throttling{Permille: 1000, Lack: 700}, 2, 2000, false, usage{throttled: 1, withheld: 700, most: 1100, cause: wire.ByCap}},
		"pinned under an older manager":  {none, 1, 2000, false, usage{throttled: 1, withheld: 800, least: 500, most: 1100, cause: wire.ByCap}},
		"free under an older manager":    {none, 1, 1500, false, usage{most: 1100, cause: wire.ByCap}},
		"pinned with no lease":           {clipped, 1, 1200, true, usage{throttled: 1, withheld: 1600, least: 1300, most: 1900, cause: wire.NoLease}},
		"under its floor, with no lease": {clipped, 1, 900, true, usage{most: 1900, cause: wire.NoLease}},
	} {
		b := benchOf(datasheet.Device{Timing: datasheet.Timing{Sample: period, Window: period}})
		grant := func(seq uint64, job uint32, headroom power.Watts) {
			b.Receive(somewhere, &wire.Grant{
				Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq, Floor: 1200, Headroom: headroom, Want: 2800, Job: job,
				Anchor: b.now, Until: b.now.Add(lease.NodeTerm), Cause: wire.ByCap, Throttling: c.estimate,
			})
			b.Step()
		}
		b.reading.Draw = 2500
		grant(1, 1, 1300)
		b.wait(time.Second)
		grant(2, c.job, 800)
		if b.reading.Draw = 2000; c.lapses {
			b.wait(lease.NodeTerm)
		}
		b.reading.Draw = c.draw
		b.wait(time.Second)
		if got := b.throttling(b.now, reading{at: b.now, draw: c.draw}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
