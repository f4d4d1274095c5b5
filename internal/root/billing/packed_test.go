package billing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

func TestACrowdedNodeIsAskedAboutEachCellOnce(t *testing.T) {
	w, asked := newWorld(t), 0
	w.edit = func(*wire.Answer) { asked++ }
	var jobs []Key
	for i := range 100 {
		jobs = append(jobs, w.startSharing(fmt.Sprint(i), Stake{CPUs: 1}))
		w.pass(200)
	}
	w.endAll(jobs...)
	var sum Sums
	for _, job := range jobs {
		sum.Add(w.last(job).Sums, 1)
	}
	if asked > 300 || sum.Gap != 0 || sum.Joules < 29_700 || sum.Joules > 30_300 {
		t.Errorf("%d questions gave %+v", asked, sum)
	}
}

// BenchmarkPackedNodes has 128 jobs on each of 64 nodes, of which 200 end in a second. Each operation is one such second.
func BenchmarkPackedNodes(b *testing.B) {
	w, rng, started := newWorld(b), rand.New(rand.NewPCG(1, 1)), 0
	w.edit = func(a *wire.Answer) { a.Draws[0] = power.Watts(a.Joules * 1000 / max(a.Until-a.From, 1)) }
	start := func(place int) Key {
		started++
		return w.share(Key{fmt.Sprint(started), w.date()}, ranges.Of(uint32(1+place%64)), Stake{CPUs: 1})
	}
	jobs := make([]Key, 64*128)
	for place := range jobs {
		jobs[place] = start(place)
	}
	turns := 0
	defer func() { b.ReportMetric(float64(turns)/float64(b.N), "turns/op") }()
	for b.Loop() {
		for range 10 {
			for range 20 {
				place := rng.IntN(len(jobs))
				w.end(jobs[place], 0, Noticed)
				jobs[place] = start(place)
			}
			for w.pass(100); w.collector.work >= turnWork; w.turn() {
				turns++
			}
		}
	}
}
