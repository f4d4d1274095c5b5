package allocate

import (
	"math/rand/v2"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

func TestASmallChangeOfLevelLooksAtFewNodesAndMissesNone(t *testing.T) {
	const nodes, moves = 200, 50_000
	r := rand.New(rand.NewPCG(1, 1))
	var p Pool
	for place := range nodes {
		p.Add(place, nodes, 0)
	}
	p.SetSteps(1)
	for i := range nodes {
		Seat{&p, i}.Set(Need{Priority: power.Priority(r.IntN(3)), Span: 1 << 20, Want: 1<<20 - power.Watts(r.IntN(3))<<18, Peak: 1 << 20, Most: 1 << 20, Least: power.Watts(r.IntN(2)) << 15})
	}
	p.moveTo(1.5, func(int) {})
	if moved := p.movedBy(new(p.lineAt(1.5 + loneStep/8))); len(moved[0])+len(moved[1]) > nodes/8+1 {
		t.Errorf("an eighth of a step looks at %d and %d of %d nodes", len(moved[0]), len(moved[1]), nodes)
	}
	for range moves {
		level := min(max(p.level+water.Level(r.NormFloat64()*loneStep/8), 0), highest)
		switch r.IntN(200) {
		case 0:
			level = water.Level(r.Float64()) * highest
		case 1:
			level = water.Level(r.IntN(water.Tiers))
		case 2:
			p.aligned = p.level * water.Level(r.IntN(2))
		}
		line, want := p.lineAt(level), power.Watts(0)
		for i := range p.needs {
			want += power.Watts(line.share(&p.needs[i]))
		}
		if got := p.Taken(level); got != want && level != p.level {
			t.Fatalf("from %v to %v, %v are taken, want %v", p.level, level, got, want)
		}
		if p.moveTo(level, func(int) {}); p.taken != want {
			t.Fatalf("at %v the shares sum to %v, want %v", level, p.taken, want)
		}
	}
}

func TestNoPointOfACurveMovesFurtherThanItsDrift(t *testing.T) {
	const nodes = 8
	r := rand.New(rand.NewPCG(1, 1))
	var enclave, rack Pool
	rack.Reset(&enclave)
	var seats []Seat
	for place := range nodes {
		seats = append(seats, []*Pool{&enclave, &rack}[2*place/nodes].Add(place, nodes, 0))
	}
	watts := func(most int) power.Watts { return power.Watts(r.IntN(most)) }
	for range 20_000 {
		curve, drift := *enclave.Curve(), enclave.Drift()
		switch r.IntN(10) {
		case 0:
			rack.SetBudget(watts(8000))
		case 1:
			rack.SetRoot(r.IntN(2) == 0, 0)
		default:
			need := Need{Priority: power.Priority(r.IntN(3)), Span: 2000, Want: watts(2000), Peak: watts(2000), Most: 2000 - 500*watts(2), Least: 300 * watts(2), Keeps: float32(r.IntN(3)) / 3, Extra: float32(r.IntN(3)-1) / 8}
			seats[r.IntN(nodes)].Set(need)
		}
		if moved, bound := enclave.Curve().Distance(&curve), enclave.Drift().Anywhere-drift.Anywhere; moved > bound+1 { // knots are rounded
			t.Fatalf("the curve has moved by %v, and drifted by %v", moved, bound)
		}
	}
}
