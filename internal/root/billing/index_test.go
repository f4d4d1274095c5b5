package billing

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"wattlease/internal/base/ranges"
)

func TestTheIndexFindsJustTheRunsThatShareANode(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	scattered := func() ranges.Set {
		first := rng.Uint32N(4 * blockSize)
		return ranges.Set{first, first + 1 + rng.Uint32N(2*blockSize)>>rng.IntN(7)}.Union(ranges.Of(rng.Uint32N(6 * blockSize)))
	}
	x := index{}
	var listed []*Run
	for now := range int64(300) {
		r := &Run{Period: Period{0, Forever}, Serial: uint64(now), Stays: []Stay{{Region: Region{Nodes: scattered()}}, {Region: Region{Nodes: scattered()}}}}
		if now%2 == 1 {
			r.Ended, r.Closed = now, now
		}
		x.add(r)
		if listed = append(listed, r); now%3 == 0 {
			gone := listed[rng.IntN(len(listed))]
			x.remove(gone)
			listed = withoutRun(listed, gone)
		}
		region := Region{scattered(), Period{rng.Int64N(now + 1), Forever}}
		want := slices.DeleteFunc(slices.Clone(listed), func(r *Run) bool {
			return r.Ended != 0 && r.Closed <= region.From || len(r.Stays[0].Nodes.Union(r.Stays[1].Nodes).Common(region.Nodes)) == 0
		})
		if got, _ := x.near(region); !slices.Equal(got, want) {
			t.Fatalf("%v has %d runs, want %d", region, len(got), len(want))
		}
	}
}

func TestASearchAmongManyLargeRunsTakesAFractionOfATurn(t *testing.T) {
	w := newWorld(t)
	var last Key
	for range 2000 {
		last = w.start("7", 1, 9600)
		w.clock.Now++
		w.end(last, 0, Dated)
	}
	if _, known := w.collector.neighbours(w.book.Find(last), Region{ranges.Set{1, 9601}, Period{noon, noon + 1}}); !known || w.collector.work > turnWork/4 {
		t.Errorf("the search took %d of work", w.collector.work)
	}
}

func TestAQuestionLooksOnlyAtTheRevivedRunsOnItsNodes(t *testing.T) {
	w := newWorld(t)
	var jobs []Key
	for node := range uint32(100) {
		jobs = append(jobs, w.share(Key{strconv.Itoa(int(node)), w.date()}, ranges.Of(node), Stake{GPUs: 1}))
	}
	w.entry(func() { w.book.Recover(2, noon, 0) })
	for _, job := range jobs {
		w.end(job, 0, Cleared)
	}
	w.end(jobs[8], 0, Dated)
	if found := w.book.index.revivedOn(ranges.Of(7, 8), func(*Run) bool { return true }); len(found) != 1 || found[0].Key != jobs[7] {
		t.Errorf("it finds %d", len(found))
	}
}
