package reuse

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/ideal"
	"wattlease/internal/verify/scenario"
)

// The machine has two nodes, each in a job of its own. The first has priority, and wants its floor
// of 1,200 W and 3,100 W in turn, for 30 s each. The second always wants 3,100 W.
const (
	limit = 5000
	phase = 30 * time.Second
)

func busy(at time.Duration) bool { return at/phase%2 == 1 }

// controller returns the two nodes' bounds at a time.
type controller func(at time.Duration, r *Rule) [2]int32

func exact(at time.Duration, _ *Rule) [2]int32 {
	if busy(at) {
		return [2]int32{3100, 1900}
	}
	return [2]int32{1200, 3100}
}

// late follows demand after the rule's memory, and so much more.
func late(more time.Duration) controller {
	return func(at time.Duration, r *Rule) [2]int32 { return exact(at-r.Memory-more, r) }
}

// blinks is exact for a part of every 8 s, and leaves both nodes at their floors for the rest.
func blinks(right time.Duration) controller {
	return func(at time.Duration, r *Rule) [2]int32 {
		if at%(8*time.Second) < right {
			return exact(at, r)
		}
		return [2]int32{1200, 1200}
	}
}

// withholds keeps a multiple of the machine's allowance from the second node.
func withholds(times float64) controller {
	return func(at time.Duration, r *Rule) [2]int32 {
		bounds := exact(at, r)
		bounds[1] -= int32(times * r.shares[0] * limit)
		return bounds
	}
}

func judge(t *testing.T, device string, c controller) *Judge {
	t.Helper()
	d, err := datasheet.Named(device)
	if err != nil {
		t.Fatal(err)
	}
	wiring, _ := scenario.Nest(2, nil)
	rule := NewRule(wiring, slices.Repeat([]datasheet.Sheet{{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: d}}, 2))
	nodes := []*Node{
		{Node: ideal.Node{Floor: 1200, Span: 1900, Class: power.High}},
		{Node: ideal.Node{Floor: 1200, Span: 1900, Demand: 3100}, Job: 1},
	}
	gauge, j := rule.NewGauge(nodes), rule.NewJudge(2, func(int, time.Duration, time.Duration) bool { return true })
	for at := time.Duration(0); at < 3*phase; {
		var tick Tick
		for ; !tick.Full(); at += SamplePeriod {
			if nodes[0].Demand = 1200; busy(at) {
				nodes[0].Demand = 3100
			}
			bounds := c(at, rule)
			nodes[0].Bound, nodes[1].Bound = bounds[0], bounds[1]
			gauge.Sample([]power.Watts{limit}, &tick)
		}
		j.Add(&tick)
	}
	return j
}

func TestRightAndBrokenControllers(t *testing.T) {
	for name, c := range map[string]struct {
		controller
		broken bool
	}{
		"exact":                             {exact, false},
		"8 s later than it may be for free": {late(8 * time.Second), false},
		"10 s later":                        {late(10 * time.Second), true},
		"right for 5.5 s in every 8":        {blinks(5500 * time.Millisecond), false},
		"right for half the time":           {blinks(4 * time.Second), true},
		"blips of 0.3 s":                    {blinks(300 * time.Millisecond), true},
		"a margin within the allowance":     {withholds(0.9), false},
		"a margin beyond it":                {withholds(1.1), true},
		"an equal split":                    {func(time.Duration, *Rule) [2]int32 { return [2]int32{2500, 2500} }, true},
		"no heed of priority":               {func(time.Duration, *Rule) [2]int32 { return [2]int32{1900, 3100} }, true},
	} {
		for _, device := range []string{"bmc", "ideal", "inband"} {
			if j := judge(t, device, c.controller); (len(j.Breaches) > 0) != c.broken {
				t.Errorf("%s, on %s: got %v", name, device, j.Breaches)
			}
		}
	}
}

func TestOnlyAControllerThatKeepsUpIsClear(t *testing.T) {
	if right, blips := judge(t, "bmc", exact), judge(t, "bmc", blinks(300*time.Millisecond)); right.Clear() != 3*phase || blips.Clear() != 0 {
		t.Errorf("they have been clear for %v and %v", right.Clear(), blips.Clear())
	}
}
