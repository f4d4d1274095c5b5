package manager

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// n1 and n2 work in turns that are shorter than a cut takes to settle, so neither would ever free a watt.
func TestANodeGetsItsShareBesideOthersWhoseCutsNeverSettle(t *testing.T) {
	const settle, turn = time.Second, 300 * time.Millisecond
	d := newDeskUnder(3000, 0)
	roster := wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 2, Total: 3}}
	for _, name := range []string{"n1", "n2", "n3"} {
		roster.Members = append(roster.Members, wire.Member{
			Node: name, Addr: somewhere, Joined: 1, Floor: 1200, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: datasheet.Timing{Settle: settle},
		})
	}
	d.hear(&roster)
	// report plays a device that has each grant at once, and draws the one before until it has settled.
	report := func(name string, want power.Watts) (headroom power.Watts) {
		r := wire.Report{Node: name, Run: 1, Fence: d.tenure.Fence, Clock: d.now, Want: want, Renew: true, Obeying: true}
		for _, g := range slices.Backward(d.grants) {
			if g.Node != name {
				continue
			}
			if r.Acked == 0 {
				r.Acked, r.Landed = g.Seq, g.Headroom
			}
			if r.Holding = max(r.Holding, g.Headroom); d.now.Sub(g.Anchor) > settle {
				break
			}
		}
		d.hear(&r)
		return r.Landed
	}
	work := func(length time.Duration, thirdWants power.Watts) (thirdHas power.Watts) {
		for range length / turn {
			first := power.Watts(time.Duration(d.now) / turn % 2 * 1900)
			report("n1", 1200+first)
			report("n2", 3100-first)
			thirdHas = report("n3", thirdWants)
			d.wait(turn)
		}
		return thirdHas
	}
	work(5*time.Second, 1200)
	if has := work(8*time.Second, 3100); has < 1400 {
		t.Errorf("n3 has %v of its share of 1.5kW", has)
	}
}
