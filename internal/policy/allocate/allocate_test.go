package allocate

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	_ "wattlease/internal/testutil/fixedseed"
)

const span = 1900

func needOf(priority power.Priority, span, want, peak, most power.Watts) Need {
	return Need{Priority: priority, Span: span, Want: want, Peak: peak, Most: most}
}

func drawNeed(t *rapid.T) Need {
	watts := func(low, high int) power.Watts { return power.Watts(rapid.IntRange(low, high).Draw(t, "watts")) }
	return needOf(power.Priority(rapid.IntRange(0, 2).Draw(t, "priority")), span, watts(-100, 5000), watts(0, span), watts(0, span))
}

func drawPool(t *rapid.T) *Pool {
	p, nodes := &Pool{}, rapid.IntRange(1, 512).Draw(t, "nodes")
	for place := range nodes {
		p.Add(place, nodes, 0).Set(drawNeed(t))
	}
	return p
}

// alike returns a pool at a level, whose nodes all have the same need.
func alike(nodes int, n Need, level water.Level) *Pool {
	p := &Pool{}
	for place := range nodes {
		p.Add(place, nodes, 0).Set(n)
	}
	pour(p, level)
	return p
}

func pour(p *Pool, level water.Level) (shares []power.Watts) {
	p.moveTo(level, func(int) {})
	for _, n := range p.needs {
		shares = append(shares, power.Watts(n.share))
	}
	return shares
}

func fillTo(p *Pool, budget power.Watts) water.Level {
	p.SetBudget(budget)
	p.ceiling = highest
	return p.alone()
}

func TestFillUsesTheBudgetAndKeepsToPriorities(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPool(t)
		all := p.Taken(2 * water.Top)
		budget := power.Watts(rapid.Int64Range(0, int64(all)+1000).Draw(t, "budget"))
		pour(p, water.Level(rapid.IntRange(0, water.Tiers*span).Draw(t, "old"))/span)
		level := fillTo(p, budget)
		if unused := min(budget, all) - p.Taken(level); unused < 0 || unused > p.Slack()+part(span, 2*spareStep) {
			t.Fatalf("%d W of %d W unused", unused, budget)
		}
		short, served := uint8(water.Tiers), uint8(0)
		for i, share := range pour(p, level) {
			n := p.needs[i]
			if share < power.Watts(n.want)-part(span, finestStep)-1 {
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
	changed := func(pace time.Duration) (nodes int) {
		p := alike(400, needOf(power.Normal, span, 1000, 1000, 1000), 2)
		p.SetInertia(Inertia{most: 1 << 30}) // so that they keep 1000 W while they come to want more
		for i := range 400 {
			Seat{p, i}.Set(needOf(power.Normal, span, span, span, span))
		}
		p.SetInertia(InertiaAt(0, pace))
		level := fillTo(p, 400*950)
		if taken := p.Taken(level); taken > 400*950 || taken < 400*948 {
			t.Errorf("%d W taken of %d", taken, 400*950)
		}
		for _, share := range pour(p, level) {
			if share != 1000 {
				nodes++
			}
		}
		return nodes
	}
	if idle, behind := changed(0), changed(4*time.Second); idle != 400 || behind > 150 {
		t.Fatalf("%d nodes changed when idle, %d when behind", idle, behind)
	}
}

func TestSmallNodesGetFineSteps(t *testing.T) {
	p := alike(100, needOf(power.Normal, span/10, span/10, 0, span/10), 0)
	shares := pour(p, fillTo(p, 100*100))
	if low, high := slices.Min(shares), slices.Max(shares); low < 97 || high > 103 {
		t.Fatalf("shares from %d W to %d W, want about 100 W", low, high)
	}
}

func TestAPoolThatHadWattsToSpareUsesThemAllOnceTheyAreWanted(t *testing.T) {
	p := alike(1, Need{Span: span, Want: span, Peak: span, Most: span}, water.Top)
	p.SetBudget(1124)
	if got := pour(p, p.fill(0, highest))[0]; got < 1100 || got > 1124 {
		t.Errorf("the node got %v of 1,124 W", got)
	}
}

func TestACircuitThatHasRoomForAWantMeetsIt(t *testing.T) {
	var outer, inner Pool
	inner.Reset(&outer)
	outer.SetBudget(span)
	seat := inner.Add(0, 1, 0)
	seat.Set(Need{Span: span, Want: 288, Peak: span, Most: span})
	for _, budget := range []power.Watts{280, 288} {
		inner.SetBudget(budget)
		outer.Pour(0, func(int) {})
	}
	if seat.Share() != 288 {
		t.Errorf("the node got %v of the 288 W that it wants", seat.Share())
	}
}

func TestALevelThatChangesNoShareStaysNearTheRoots(t *testing.T) {
	p := alike(0, Need{}, water.Top)
	p.SetBudget(100_000)
	p.SetRoot(true, 1.3)
	p.Pour(p.Pour(1, nil), nil)
	if level := p.Level(); level > 1.3 {
		t.Fatalf("an empty pool is at level %v", level)
	}
}

func TestNoNodeStaysShortUnderLastingLoad(t *testing.T) {
	p := alike(100, needOf(power.High, span, 700, 700, 1000), 1)
	for now := ms(0); now <= clock.Time(inertiaRound); now += ms(50) {
		p.SetInertia(InertiaAt(now, 4*time.Second))
		for i := range 100 {
			Seat{p, i}.Set(needOf(power.High, span, 1000, 1000, 1000))
		}
	}
	if least := slices.Min(pour(p, 1)); least != 1000 {
		t.Fatalf("a node still has %d W of 1000 W", least)
	}
}

func TestCurveAgainstAPlainSum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPool(t)
		c := p.Curve()
		level := power.Watts(rapid.IntRange(0, water.Tiers*span).Draw(t, "level"))
		var want power.Watts
		for _, n := range p.needs {
			want += min(part(span, (water.Level(level)/span).Within(int(n.tier))), power.Watts(n.want))
			want += min(max(level-water.TierPeak*span, 0), power.Watts(n.peak-n.want))
			want += min(max(level-water.TierSpare*span, 0), power.Watts(n.most-n.peak))
		}
		// Between knots, a node is wrong by at most a quarter of their distance.
		if got, bound := c.At(water.Level(level)/span), power.Watts(len(p.needs))*(span/(water.KnotsPerTier-water.MinimumKnots)/4+3); got < want-bound || got > want+bound {
			t.Fatalf("curve gives %d, the plain sum %d", got, want)
		}
	})
}

func claim(nodes int, want power.Watts) Claim {
	return Claim{Zones: []*Zone{{alike(nodes, needOf(power.Normal, span, want, want, span), 0).Curve(), water.Top}}}
}

func TestWattsThatAFullCircuitCannotUseGoElsewhere(t *testing.T) {
	enclaves := []Claim{claim(100, span), claim(100, span), claim(100, span)}
	Divide(slices.Clone(enclaves[:2]), 100_000, 0, water.Top)
	Divide(enclaves, 250_000, 0, water.Top)
	for i, each := range []power.Watts{500, 500, 1500} {
		if got := enclaves[i].Share / 100; got < each-5 || got > each+5 {
			t.Errorf("enclave %d: %d W a node, want %d", i, got, each)
		}
	}
}

// plainShares raises all nodes a watt at a time, each until it has its want or a pool that it is in is full.
func plainShares(wants []power.Watts, within []*Pool) []power.Watts {
	shares, used := make([]power.Watts, len(wants)), map[*Pool]power.Watts{}
	for range span {
		for i := range wants {
			room := shares[i] < wants[i]
			for p := within[i]; p != nil; p = p.outer {
				room = room && used[p] < p.budget
			}
			for p := within[i]; room && p != nil; p = p.outer {
				used[p]++
			}
			if room {
				shares[i]++
			}
		}
	}
	return shares
}

func TestNestedPoolsAgainstAPlainFill(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pools := []*Pool{{}}
		for range rapid.IntRange(1, 5).Draw(t, "circuits") {
			p := &Pool{}
			p.Reset(rapid.SampledFrom(pools).Draw(t, "outer"))
			pools = append(pools, p)
		}
		const nodes = 60
		wants, within, seats := make([]power.Watts, nodes), make([]*Pool, nodes), make([]Seat, nodes)
		for i := range nodes {
			within[i] = pools[i*len(pools)/nodes]
			seats[i] = within[i].Add(i, nodes, 0)
		}
		for range 3 { // each round starts from what the last has left
			for i := range nodes {
				wants[i] = power.Watts(rapid.IntRange(0, span).Draw(t, "want"))
				seats[i].Set(needOf(power.Normal, span, wants[i], wants[i], wants[i]))
			}
			for _, p := range pools {
				p.SetBudget(power.Watts(rapid.IntRange(0, nodes*span/2).Draw(t, "budget")))
			}
			pools[0].Pour(0, func(int) {})
			used := map[*Pool]power.Watts{}
			for i, plain := range plainShares(wants, within) {
				// Each pool may leave its slack unused, and one node may be all that lacks it.
				if got := seats[i].Share(); max(got-plain, plain-got) > 2*pools[0].Slack()+part(span, 2*finestStep) {
					t.Fatalf("node %d has %d W, and %d W in a plain fill", i, got, plain)
				}
				for p := within[i]; p != nil; p = p.outer {
					used[p] += seats[i].Share()
				}
			}
			for _, p := range pools {
				if used[p] > p.budget {
					t.Fatalf("a pool takes %d W of %d W", used[p], p.budget)
				}
			}
		}
	})
}

func TestDivideGivesEqualNodesOneLevel(t *testing.T) {
	enclaves := []Claim{claim(100, span), claim(300, span), claim(100, 200), {Fixed: 80_000}}
	Divide(enclaves, 500_000, 0, water.Top)
	for i, each := range []power.Watts{1000, 1000, 200, 800} {
		if got := enclaves[i].Share / []power.Watts{100, 300, 100, 100}[i]; got < each-5 || got > each+5 {
			t.Errorf("enclave %d: %d W a node, want %d", i, got, each)
		}
	}
}

func ms(n int) clock.Time { return clock.Time(time.Duration(n) * time.Millisecond) }

func TestAFewNodesAtTheLevelDoNotPayForTheWholeMachinesRounding(t *testing.T) {
	const want, few, each = 600, 8, 900
	enclaves := []Claim{claim(few, span)}
	for range 40 {
		enclaves = append(enclaves, claim(256, want))
	}
	Divide(enclaves, few*each+40*256*want, 0, water.Top)
	if got := enclaves[0].Share / few; got < each-part(span, 2*roundingDepth) || got > each {
		t.Errorf("each of the few gets %v of its %v", got, power.Watts(each))
	}
}

// A new leader has heard no enclave yet. The circuits go by the cap's level, and the lowest would halve every part's offer.
func TestALimitThatCanMoveNothingHoldsNoCircuitBack(t *testing.T) {
	if level := Divide([]Claim{{Fixed: 1000}, {Fixed: 1010}}, 2000, 0, water.Top); level != water.Top {
		t.Errorf("the level is %v", level)
	}
}
