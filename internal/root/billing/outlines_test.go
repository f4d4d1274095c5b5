package billing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

// meddle starts, changes or ends a job on three nodes. Most are plain.
func (w *world) meddle(rng *rand.Rand) {
	p := Placement{Label: Label{Key: Key{fmt.Sprint(w.book.LastRun), w.date() - rng.Int64N(2)*rng.Int64N(3000)}}, Hostlist: func() string { return "some" }}
	p.Nodes, p.Priority, p.Order = ranges.Of(1+rng.Uint32N(3)), power.Priority(rng.IntN(3)*rng.IntN(2)), rng.IntN(3)
	if rng.IntN(10) == 0 {
		p.Nodes = ranges.Set{1, 4}
	}
	if rng.IntN(8) > 0 {
		p.Stakes = []Stake{{GPUs: rng.Int64N(10) / 9, CPUs: 1 + rng.Int64N(3)}}
	}
	r := w.book.bySerial[1+rng.Uint64N(w.book.LastRun+1)]
	w.entry(func() {
		switch what := rng.IntN(20); {
		case r == nil || what < 6:
			w.book.Place(p, w.date())
		case what < 16:
			w.book.End(r, w.date()-rng.Int64N(3000), Dated)
		case what == 16:
			w.book.SetUndated(r, r.From, r.From+rng.Int64N(2)*1000)
		case what == 17:
			w.book.DateUnsure(r, p.Nodes, r.From, r.From+1000)
		case what == 18:
			w.book.DateStakes(r, p.Stakes, r.From+rng.Int64N(2)*2000, w.date(), Reach{DateSlack, DateSlack})
		case r.Ended == 0:
			p.Key = r.Key
			w.book.Place(p, w.date())
		}
	})
}

// verdicts says what a collector would have a run pay at each tenth of a second, and whom it would have counted again after a change.
func verdicts(c *Collector, r *Run) (lines []string) {
	region := Region{r.allNodes(), r.common(Period{c.time - 8000, c.time})}
	if region.empty() {
		return nil
	}
	free, portions := c.notCharged(r, region), c.portionsOf(r, region)
	for node := range region.Nodes.All {
		for at := region.From; at < region.Until; at += 100 {
			here := Region{ranges.Of(node), Period{at, at + 1}}
			has := func(lent bool) bool {
				return slices.ContainsFunc(free, func(f Count) bool { return f.Lent == lent && f.meets(here) })
			}
			fraction := 1.0
			for _, p := range portions {
				if here.meets(Region{p.nodes, p.Period}) {
					fraction = p.fraction
				}
			}
			lines = append(lines, fmt.Sprint(here, has(true), has(false), math.Round(1e9*fraction)))
		}
	}
	changed := *r
	changed.Disturbed = region
	c.entry = Entry{}
	c.settle(&account{run: &changed})
	return append(lines, fmt.Sprint(slices.DeleteFunc(c.entry.Recounts, func(c Recount) bool { return c.Run == r.Serial })))
}

func TestOutlinesSayWhatTheRunsThemselvesWould(t *testing.T) {
	plain := 0
	for seed := range uint64(6) {
		w, rng := newWorld(t), rand.New(rand.NewPCG(seed, 2))
		for step := range 150 {
			for range 3 {
				w.meddle(rng)
			}
			if w.pass(100); step%15 != 14 {
				continue
			}
			bare := &Collector{book: new(Book), time: w.collector.time}
			bare.book.Load(copied(w.book.Image()))
			r := w.book.bySerial[w.book.LastRun-rng.Uint64N(min(w.book.LastRun, 30))]
			plain += w.collector.around(r, Region{r.allNodes(), r.Period}).plain.count
			outlined := &Collector{book: w.book, time: bare.time}
			if got, want := verdicts(outlined, r), verdicts(bare, bare.book.bySerial[r.Serial]); !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: got\n%v, want\n%v", seed, step, got, want)
			}
		}
	}
	if plain < 500 {
		t.Errorf("only %d neighbours were plain", plain)
	}
}
