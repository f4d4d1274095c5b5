package overview

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/draws"
)

func TestReadingsThatPassTheLeasesGiveWayToTheLastSecond(t *testing.T) {
	for name, c := range map[string]struct{ read, second, excess, want power.Watts }{
		"watts that move":     {6000, 4900, 0, 9800},
		"a rise":              {5000, 2000, 0, 10_000},
		"a lowering":          {6000, 7000, 0, 12_000},
		"an unknown overdraw": {6000, 6000, 0, 12_000},
		"a new overdraw":      {6000, 5000, 1000, 12_000},
	} {
		var s Summary
		s.Floors, s.Held, s.Excess = 4000, 6000, 2*c.excess
		last := draws.Second{ByEnclave: map[string]wire.PartSum{}}
		last.Sums = map[string]wire.Sum{"": {Measured: 2 * c.second}}
		for _, name := range []string{"a", "b"} {
			s.enclaves = append(s.enclaves, enclave{EnclaveView: root.EnclaveView{Name: name, Totals: wire.Totals{Draw: c.read, Excess: c.excess}}})
			last.ByEnclave[name] = wire.PartSum{Sum: wire.Sum{Measured: c.second}}
		}
		if s.Reconcile(last); s.Usage().DrawW != int64(c.want) {
			t.Errorf("%s: the draw is %d W, want %v", name, s.Usage().DrawW, c.want)
		}
	}
}

func TestAMergeSinceTheLastSecondHalvesNoDraw(t *testing.T) {
	s := &Summary{Stamp: Stamp{Floors: 1000}, enclaves: []enclave{{nodes: 2}}}
	e := &s.enclaves[0]
	e.Name, e.Answering, e.Totals = "e001", true, wire.Totals{Answering: 2, Draw: 1100}
	last := draws.Second{ByEnclave: map[string]wire.PartSum{"e001": {Sum: wire.Sum{Measured: 500}}}}
	last.Sums = map[string]wire.Sum{"": {Measured: 1000}}
	if s.Reconcile(last); s.Usage().DrawW != 1000 {
		t.Errorf("the draw is %d W", s.Usage().DrawW)
	}
}
