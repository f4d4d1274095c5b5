package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Most of e001's nodes answer a successor 50 ms late. Its offer falls a little, as offers do all the time, at some moment of the takeover.
func TestATakeoverWithLateClaimsCutsNobodyDeeply(t *testing.T) {
	for _, name := range []string{"bmc", "ideal", "inband"} {
		for _, fallsAt := range []time.Duration{0, 280 * time.Millisecond, 310 * time.Millisecond, 330 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " at ", fallsAt), func(t *testing.T) {
				const nodes, each = 32, lowest + 900
				device, _ := datasheet.Named(name)
				l := tinyLayout("n", 3, 3, 2, nodes/2, nodes*each)
				l.genesis.Device, l.sheets = device, slices.Repeat([]datasheet.Sheet{{Range: usualRange, Device: device}}, len(l.nodes))
				s := newScriptIn(t, l)
				s.wait(8 * time.Second)
				s.rule(&rule{match: s.between(processesOf(s.world.nodes[1:nodes/2]), nil, true), delay: 50 * time.Millisecond})
				s.wait(time.Second)
				s.managerFor(s.node(1)).down()
				s.after(fallsAt, func() { s.ask(state.Request{Kind: state.SetCap, Watts: nodes * (each - 50)}) })
				least := func() power.Watts {
					return slices.MinFunc(s.world.nodes[:nodes], func(a, b *node) int { return int(a.limit() - b.limit()) }).limit()
				}
				for range 3000 {
					if s.wait(time.Millisecond); least() < each-200 {
						t.Fatalf("a node fell to %v", least())
					}
				}
			})
		}
	}
}
