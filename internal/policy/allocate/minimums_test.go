package allocate

import (
	"testing"

	"pgregory.net/rapid"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

func TestMinimumsComeFirstAndGiveWayTogether(t *testing.T) {
	needs := []Need{
		{Priority: power.Low, Span: span, Want: span, Most: span, Least: 1000},
		{Priority: power.Normal, Span: span, Want: 500, Most: span, Least: 1000},
		{Priority: power.High, Span: span, Want: span, Most: span, Least: 500},
		{Priority: power.High, Span: span, Want: span, Most: span},
	}
	for budget, want := range map[power.Watts][]power.Watts{
		1000: {400, 400, 200, 0}, 1700: {800, 500, 400, 0}, 2300: {1000, 500, 500, 300}, 3500: {1000, 500, 1000, 1000}, 5800: {1500, 500, span, span},
	} {
		for i, share := range Share(needs, budget) {
			if max(share-want[i], want[i]-share) > part(span, 2*finestStep) {
				t.Errorf("of %v, node %d gets %v; want %v", budget, i, share, want[i])
			}
		}
	}
}

func TestALowNodeKeepsPartOfANormalShare(t *testing.T) {
	needs := []Need{
		{Priority: power.High, Span: span, Want: 1000, Most: span, Keeps: 0.5},
		{Priority: power.Normal, Span: span, Want: span, Most: span, Keeps: 0.5},
		{Priority: power.Low, Span: span, Want: span, Most: span, Keeps: 0.5},
		{Priority: power.Low, Span: span, Want: span, Most: span},
	}
	for budget, want := range map[power.Watts][]power.Watts{
		800: {800, 0, 0, 0}, 2500: {1000, 1000, 500, 0}, 1300 + span*3/2: {1000, span, span / 2, 300}, 3400 + span: {1000, span, 1200, 1200},
	} {
		for i, share := range Share(needs, budget) {
			if max(share-want[i], want[i]-share) > part(span, 2*finestStep) {
				t.Errorf("of %v, node %d gets %v; want %v", budget, i, share, want[i])
			}
		}
	}
}

func TestTheCurveTellsTheRootOfMinimums(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, nodes := &Pool{stepless: true}, rapid.IntRange(1, 64).Draw(t, "nodes")
		for place := range nodes {
			n := drawNeed(t)
			n.Least = power.Watts(rapid.IntRange(-span, span).Draw(t, "least"))
			n.Keeps = rapid.Float32Range(0, 1).Draw(t, "keeps")
			p.Add(place, nodes, 0).Set(n)
		}
		for knot := range water.TierPeak * water.KnotsPerTier {
			level := water.Level(knot) / water.KnotsPerTier
			if off := p.Curve().At(level) - p.Taken(level); max(off, -off) > 3*power.Watts(nodes) {
				t.Fatalf("at level %v the curve is off by %v", level, off)
			}
		}
	})
}
