package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Some nodes answer the successor late. All want more than they have, and some limits bind.
func TestATakeoverWithLateClaimsCutsNobody(t *testing.T) {
	for _, name := range datasheet.Names() {
		for _, late := range []int{4, 10, 15} {
			t.Run(fmt.Sprint(name, " with ", late), func(t *testing.T) {
				device, _ := datasheet.Named(name)
				l := tinyLayout("n", 3, 3, 2, 16, 32*(lowest+900))
				l.genesis.Device = device
				for range l.nodes {
					l.sheets = append(l.sheets, datasheet.Sheet{Range: usualRange, Device: device})
				}
				s := newScriptIn(t, l)
				s.enforce(state.Request{Kind: state.ImportCircuits, Circuits: []state.ListedCircuit{
					{Name: "rack", Nodes: "n[1-4]", Limit: 4 * (lowest + 400)}, {Name: "row", Nodes: "n[9-24]", Limit: 16 * (lowest + 700)},
				}})
				s.startJob("n[13-16]", power.High)
				s.wait(12 * time.Second)
				s.rule(&rule{match: s.between(processesOf(s.world.nodes[16-late:16]), nil, true), delay: 50 * time.Millisecond})
				s.wait(time.Second)
				var before []power.Watts
				for _, n := range s.world.nodes {
					before = append(before, n.limit())
				}
				s.managerFor(s.node(1)).down()
				for range 3000 {
					s.wait(time.Millisecond)
					for i, n := range s.world.nodes {
						if n.limit() < before[i]-100 {
							t.Fatalf("%s fell from %v to %v", n, before[i], n.limit())
						}
					}
				}
			})
		}
	}
}
