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

// inSpanningCircuits returns a settled cluster of two busy enclaves. Each circuit has one node of each, and can bind.
func inSpanningCircuits(t *testing.T, circuits int, hold datasheet.Hold) *script {
	inband, _ := datasheet.Named("inband")
	l, sheet := tinyLayout("n", 3, 2, 2, circuits, power.Watts(2*circuits)*2300), datasheet.Sheet{Range: usualRange, Device: inband}
	l.genesis.Device, l.sheets = inband, slices.Repeat([]datasheet.Sheet{sheet}, len(l.nodes))
	sheet.Hold = hold
	l.genesis.Types = []state.NodeType{{Nodes: l.genesis.Nodes, Sheet: sheet}}
	for i := 1; i <= circuits; i++ {
		l.genesis.Circuits = append(l.genesis.Circuits, state.ListedCircuit{Name: fmt.Sprint("c", i), Nodes: fmt.Sprintf("n[%d,%d]", i, i+circuits), Limit: 5000})
	}
	s := newScriptIn(t, l)
	s.holding = hold != 0
	s.wait(3 * time.Second)
	return s
}

// demandNoDip fails if the settings lose a twentieth of their headroom in the next seconds.
func (s *script) demandNoDip(seconds float64, fault func()) {
	s.t.Helper()
	nodes := s.world.nodes[:len(s.world.nodes)-1]
	headroom := func() (sum power.Watts) {
		for _, n := range nodes {
			sum += n.setting.At(n.now()) - lowest
		}
		return sum
	}
	before := headroom()
	fault()
	s.watchUntil(s.seconds()+seconds, func() {
		if now := headroom(); now < before*19/20 {
			s.t.Fatalf("the nodes' headroom fell from %v to %v", before, now)
		}
	})
}

func TestATakeoverCutsNoNodeOfManySpanningCircuits(t *testing.T) {
	s := inSpanningCircuits(t, 128, 0)
	s.demandNoDip(2, func() { s.managerFor(s.node(1)).down() })
}

func TestAShortPauseCutsNoNodeOfSpanningCircuits(t *testing.T) {
	for _, hold := range []datasheet.Hold{0, datasheet.KeepSetting} {
		for _, circuits := range []int{8, 80} {
			t.Run(fmt.Sprint(hold, circuits), func(t *testing.T) {
				s := inSpanningCircuits(t, circuits, hold)
				for attempt := range 8 {
					s.wait(time.Duration(attempt) * 70 * time.Millisecond)
					s.demandNoDip(3, func() {
						for _, n := range s.world.nodes[:circuits] {
							s.lasting(1800*time.Millisecond, n.self().pause())
						}
					})
				}
			})
		}
	}
}
