package allocate

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

const span = 1900

func drawPool(t *rapid.T) *Pool {
	p := &Pool{}
	p.Reset(Inertia{})
	for place := range rapid.IntRange(1, 512).Draw(t, "nodes") {
		most := rapid.IntRange(0, span).Draw(t, "most")
		p.Add(place, Need{power.Priority(rapid.IntRange(0, 2).Draw(t, "priority")), span, 0, power.Watts(rapid.IntRange(-100, 5000).Draw(t, "want")), power.Watts(rapid.IntRange(0, span).Draw(t, "peak")), power.Watts(most)})
	}
	return p
}

func TestFillUsesTheBudgetAndKeepsToPriorities(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPool(t)
		all := p.Taken(2 * water.Top)
		budget := power.Watts(rapid.Int64Range(0, int64(all)+1000).Draw(t, "budget"))
		level := p.Fill(water.Level(rapid.IntRange(0, water.Tiers*span).Draw(t, "old"))/span, 0, budget)
		if unused := min(budget, all) - p.Taken(level); unused < 0 || unused > p.Slack()+part(span, 2*spareStep) {
			t.Fatalf("%d W of %d W unused", unused, budget)
		}
		short, served := uint8(water.Tiers), uint8(0)
		for i, share := range p.Shares(nil, level) {
			n := p.needs[i]
			if share < power.Watts(n.want)-part(span, nodeStep)-1 {
				short = min(short, n.tier)
			}
			if share < power.Watts(n.peak)-part(span, spareStep)-1 {
				short = min(short, water.TierPeak)
			}
			switch {
			case share > power.Watts(n.peak):
				served = water.TierSpare
			case share > power.Watts(n.want):
				served = max(served, water.TierPeak)
			case share > 0:
				served = max(served, n.tier)
			}
		}
		if served > short {
			t.Fatalf("tier %d is served while tier %d is short", served, short)
		}
	})
}

func TestFewerNodesCarryACutWhenTheManagerIsBehind(t *testing.T) {
	changed := func(messages int) (nodes int) {
		var load Load
		for range messages {
			load.Count()
		}
		load.Turn(0)
		var p Pool
		p.Reset(load.Inertia(0))
		for place := range 400 {
			p.Add(place, Need{power.Normal, span, 1000, span, span, span})
		}
		level := p.Fill(0, 0, 400*950)
		if taken := p.Taken(level); taken > 400*950 || taken < 400*948 {
			t.Errorf("%d W taken of %d", taken, 400*950)
		}
		for _, share := range p.Shares(nil, level) {
			if share != 1000 {
				nodes++
			}
		}
		return nodes
	}
	if idle, behind := changed(10), changed(5000); idle != 400 || behind > 150 {
		t.Fatalf("%d nodes changed when idle, %d when behind", idle, behind)
	}
}

func TestSmallNodesGetFineSteps(t *testing.T) {
	var p Pool
	p.Reset(Inertia{})
	for place := range 100 {
		p.Add(place, Need{power.Normal, span / 10, 0, span / 10, 0, span / 10})
	}
	shares := p.Shares(nil, p.Fill(0, 0, 100*100))
	if low, high := slices.Min(shares), slices.Max(shares); low < 97 || high > 103 {
		t.Fatalf("shares from %d W to %d W, want about 100 W", low, high)
	}
}

func TestALevelThatChangesNoShareStaysNearTheRoots(t *testing.T) {
	var p Pool
	p.Reset(Inertia{})
	if level := p.Fill(water.Top, 1.3, 100_000); level > 1.3+band {
		t.Fatalf("an empty pool is at level %v", level)
	}
}

func TestNoNodeStaysShortUnderLastingLoad(t *testing.T) {
	has := make([]power.Watts, 100)
	for i := range has {
		has[i] = 700
	}
	var load Load
	for now := ms(0); now <= clock.Time(inertiaRound); now += ms(50) {
		for range 5000 {
			load.Count()
		}
		load.Turn(now)
		var p Pool
		p.Reset(load.Inertia(0))
		for place, w := range has {
			p.Add(place, Need{power.High, span, w, 1000, 1000, 1000})
		}
		has = p.Shares(nil, 1)
	}
	if least := slices.Min(has); least != 1000 {
		t.Fatalf("a node still has %d W of 1000 W", least)
	}
}

func TestCurveAgainstAPlainSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPool(t)
		var c water.Curve
		p.Curve(&c)
		level := power.Watts(rapid.IntRange(0, water.Tiers*span).Draw(t, "level"))
		var want power.Watts
		for _, n := range p.needs {
			want += min(max(level-power.Watts(n.tier)*span, 0), power.Watts(n.want))
			want += min(max(level-water.TierPeak*span, 0), power.Watts(n.peak-n.want))
			want += min(max(level-water.TierSpare*span, 0), power.Watts(n.most-n.peak))
		}
		// Between knots, a node is wrong by at most a quarter of their distance.
		if got, bound := c.At(water.Level(level)/span), power.Watts(len(p.needs))*(span/water.KnotsPerTier/4+3); got < want-bound || got > want+bound {
			t.Fatalf("curve gives %d, the plain sum %d", got, want)
		}
	})
}

func TestDivideGivesEqualNodesOneLevel(t *testing.T) {
	curve := func(nodes int, want power.Watts) *water.Curve {
		var p Pool
		p.Reset(Inertia{})
		for place := range nodes {
			p.Add(place, Need{power.Normal, span, 0, want, want, span})
		}
		c := &water.Curve{}
		p.Curve(c)
		return c
	}
	enclaves := []Enclave{
		{Wants: curve(100, span)}, {Wants: curve(300, span)},
		{Wants: curve(100, 200)}, {Fixed: 80_000},
	}
	Divide(enclaves, 500_000, 0, water.Top)
	for i, each := range []power.Watts{1000, 1000, 200, 800} {
		if got := enclaves[i].Share / []power.Watts{100, 300, 100, 100}[i]; got < each-5 || got > each+5 {
			t.Errorf("enclave %d: %d W a node, want %d", i, got, each)
		}
	}
}

func ms(n int) clock.Time { return clock.Time(time.Duration(n) * time.Millisecond) }
