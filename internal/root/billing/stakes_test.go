package billing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

func (w *world) share(key Key, nodes ranges.Set, stakes ...Stake) Key {
	p := Placement{Label: Label{Key: key}, Nodes: nodes, Hostlist: func() string { return "some" }, Stakes: stakes}
	w.entry(func() { w.book.Place(p, w.date()) })
	return key
}

func (w *world) startSharing(id string, stakes ...Stake) Key {
	return w.share(Key{id, w.date()}, ranges.Of(1), stakes...)
}

func (w *world) endAll(keys ...Key) {
	for _, key := range keys {
		w.end(key, 0, Noticed)
	}
	w.pass(5000)
}

func TestJobsDivideANodeByTheirGPUsOrElseTheirCPUs(t *testing.T) {
	w := newWorld(t)
	a, b := w.startSharing("a", Stake{GPUs: 6, CPUs: 1}), w.startSharing("b", Stake{GPUs: 2, CPUs: 1})
	c, d := w.startSharing("c", Stake{CPUs: 1}), w.startSharing("d", Stake{CPUs: 4})
	w.pass(8000) // 12 kJ
	w.end(a, 0, Noticed)
	w.end(b, 0, Noticed)
	w.pass(10_000) // 15 kJ
	w.end(c, 0, Noticed)
	w.pass(2000) // 3 kJ
	w.endAll(d)
	w.wantBill(a, 9000, 8000, 0)
	w.wantBill(b, 3000, 8000, 0)
	w.wantBill(c, 3000, 18_000, 0)
	if r := w.wantBill(d, 15_000, 20_000, 0); r.Shared != 18_000 {
		t.Errorf("d shared its node for %d ms", r.Shared)
	}
}

func TestAJobWithNoStakeTakesANodeWholeOrNotAtAll(t *testing.T) {
	w := newWorld(t)
	old := w.startSharing("old")
	w.pass(2000)
	a, b := w.startSharing("a", Stake{CPUs: 1}), w.startSharing("b", Stake{CPUs: 1})
	w.pass(2000)
	guest := w.startSharing("guest")
	w.pass(2000)
	w.endAll(old, a, b, guest)
	w.wantBill(old, 3000, 6000, 4000)
	w.wantBill(a, 1500, 4000, 2000)
	w.wantBill(guest, 3000, 2000, 0)
}

func TestStakesThatComeLateCountFromTheStart(t *testing.T) {
	w := newWorld(t)
	a, b := w.startSharing("a"), w.startSharing("b")
	w.pass(30_000)
	w.share(a, ranges.Of(1), Stake{GPUs: 2})
	w.pass(2000)
	w.endAll(a, b)
	w.entry(func() {
		w.book.DateStakes(w.book.Find(b), []Stake{{GPUs: 1}}, b.Started+400, b.Started+31_700, Reach{DateSlack, DateSlack})
	})
	w.pass(5000)
	w.wantBill(a, 32_000, 32_000, 0)
	w.wantBill(b, 16_000, 32_000, 0)
}

// Jobs start, change their stakes and end at random, some with late dates, while answers are lost and leaders change.
func TestSharedBillsMatchARecountOfEachMoment(t *testing.T) {
	type held struct {
		key    Key
		nodes  ranges.Set
		stakes []Stake
		Period
	}
	for seed := range uint64(40) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		slots, tolerance := []int{6, 40}[seed%2], 10.0 // the second crowds the nodes
		if seed%4 != 1 {
			w.chaos = random
		}
		if seed%4 == 3 {
			tolerance = 2000 // an answer for a part of a cell is divided by the whole cell's mean
		}
		var all []*held
		running := map[int]*held{}
		for range 60 {
			slot, now := random.IntN(slots), w.clock.Now
			old, first := running[slot], 1+random.Uint32N(6)
			next := &held{Key{fmt.Sprint(len(all)), now}, ranges.Set{first, first + 1 + random.Uint32N(4)}, nil, Period{now, Forever}}
			next.stakes = []Stake{{GPUs: random.Int64N(3), CPUs: 1 + random.Int64N(9)}, {Nodes: ranges.Of(first), CPUs: 1 + random.Int64N(9)}}
			if old != nil && random.IntN(2) == 0 {
				old.Until = max(now-100*random.Int64N(30), old.From)
				w.end(old.key, now-old.Until, Dated)
				delete(running, slot)
			} else {
				if old != nil {
					old.Until, next.key = now, old.key
				}
				w.share(next.key, next.nodes, next.stakes...)
				running[slot], all = next, append(all, next)
			}
			if w.pass(100 * (1 + random.Int64N(20))); random.IntN(15) == 0 {
				w.elect()
			}
		}
		for _, h := range running {
			h.Until = w.clock.Now
			w.end(h.key, 0, Noticed)
		}
		w.chaos = nil
		w.pass(30_000)
		want := map[Key]float64{}
		for at := int64(noon); at < w.clock.Now; at += 100 {
			for n := range uint32(12) {
				var sum Stake
				stakes := map[Key]Stake{}
				for _, h := range all {
					if h.From <= at && at < h.Until && h.nodes.Meets(ranges.Of(n)) {
						stake := h.stakes[0]
						if slices.Equal(h.stakes[1].Nodes, ranges.Of(n)) {
							stake = h.stakes[1]
						}
						stakes[h.key], sum.GPUs, sum.CPUs = stake, sum.GPUs+stake.GPUs, sum.CPUs+stake.CPUs
					}
				}
				for key, stake := range stakes {
					want[key] += float64(joules(n, Period{at, at + 100})) * stake.fractionOf(sum)
				}
			}
		}
		for key, joules := range want {
			if r := w.last(key); math.Abs(float64(r.Sums.Joules)-joules) > tolerance || r.Sums.Gap != 0 {
				t.Errorf("seed %d: %v drew %.0f J, and its record has %+v", seed, key, joules, r.Sums)
			}
		}
	}
}

func TestTheJobsOfACrowdedNodeAskTheSameFewQuestions(t *testing.T) {
	w, spans := newWorld(t), map[wire.Span]bool{}
	w.edit = func(a *wire.Answer) { spans[a.Span] = true }
	var keys []Key
	for i := range 100 {
		w.clock.Now += 7
		keys = append(keys, w.startSharing(fmt.Sprint(i), Stake{CPUs: 1}))
	}
	w.pass(10_000)
	for _, key := range keys {
		w.clock.Now += 7
		w.end(key, 0, Noticed)
	}
	drew := joules(1, Period{keys[0].Started, w.clock.Now})
	w.pass(10_000)
	var paid, gap int64
	for _, key := range keys {
		paid, gap = paid+w.last(key).Sums.Joules, gap+w.last(key).Sums.Gap
	}
	if len(spans) > 40 || gap != 0 || math.Abs(float64(paid)/float64(drew)-1) > 0.005 {
		t.Errorf("after %d different questions they paid %d J of %d, with a gap of %d ms", len(spans), paid, drew, gap)
	}
}

func TestASharerWhoseEndIsGuessedLeavesItsShareToNobody(t *testing.T) {
	w := newWorld(t)
	a, b := w.startSharing("a", Stake{GPUs: 3}), w.startSharing("b", Stake{GPUs: 1})
	w.pass(4000)
	kept := w.clock.Now
	w.clock.Now += 10_000
	w.entry(func() {
		w.book.Recover(2, kept, 0)
		w.book.Confirm(w.book.Find(b))
	})
	w.elect()
	w.pass(2000)
	w.end(a, 0, Cleared)
	w.endAll(b)
	if r := w.last(b); !w.last(a).EndGuessed || r.Sums.Joules != 6000 {
		t.Errorf("of 24 kJ, a quarter is %+v", r.Sums)
	}
}

// The node's grants name b, the newer. For the last 4 s that are lost they name a job that the book lacks.
func TestADatedSharerPaysWhereTheGrantsNamedItsNeighbour(t *testing.T) {
	for name, c := range map[string]struct{ datedAfter, joules, gap int64 }{
		"in time": {0, 12_000 * 3 / 2 * 3 / 4, 4000}, "late": {4000, 16_000 * 3 / 2 * 3 / 4, 4000}, "never": {-1, 6000 * 3 / 2 * 3 / 4, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.startSharing("a", Stake{GPUs: 3}), w.startSharing("b", Stake{GPUs: 1})
			w.book.Find(a).Tag, w.book.Find(b).Tag = 1, 2
			w.pass(4000)
			kept := w.clock.Now
			w.edit = func(said *wire.Answer) {
				if named := (Period{said.From, min(said.Until, kept+6000)}); said.Job == 2 && named.Length() > 0 {
					said.Millis, said.Joules, said.Witness = named.Length(), joules(1, named), wire.Witness{Vouched: named.Until}
				} else if said.Job != 0 {
					said.Counts = wire.Counts{}
				}
			}
			w.clock.Now += 10_000
			w.entry(func() {
				w.book.Recover(2, kept, 0)
				w.book.ConfirmAll()
			})
			w.elect()
			if w.pass(c.datedAfter); c.datedAfter >= 0 {
				w.entry(func() { w.book.Attest("a", kept-1000, w.date()) })
			}
			w.pass(2000)
			w.endAll(a, b)
			w.wantBill(a, c.joules, 16_000+max(c.datedAfter, 0), c.gap)
			if vouched := w.book.Find(a).Revival.Vouched; vouched != 0 {
				t.Errorf("its neighbour's witness has vouched for it until %d", vouched)
			}
		})
	}
}

func TestASharerDoesNotPayForTimeInWhichItsNeighbourMayHaveRun(t *testing.T) {
	w := newWorld(t)
	old := w.startSharing("old", Stake{GPUs: 3})
	w.pass(2000)
	stays := w.startSharing("stays", Stake{GPUs: 1})
	w.pass(20_000)
	w.entry(func() { w.book.SetUndated(w.book.Find(old), w.date()-8000, w.date()) })
	w.endAll(old, stays)
	w.wantBill(stays, 30_000/4, 20_000, 8000*3/4)
}

func TestAKeptRecordEndsARevivedRunsHoldOnItsShare(t *testing.T) {
	w := newWorld(t)
	old := w.startSharing("old", Stake{GPUs: 3})
	w.pass(2000)
	backup := copied(w.book.Image())
	w.endAll(old)
	kept := w.last(old)
	w.book = new(Book)
	w.book.Load(backup)
	w.elect()
	w.entry(func() { w.book.Recover(2, noon+2000, 0) })
	next := w.startSharing("next", Stake{GPUs: 1})
	w.pass(20_000)
	w.end(old, 0, Cleared)
	w.collector.Yield(&kept, ranges.Of(1))
	w.endAll(next)
	w.wantBill(next, 30_000, 20_000, 0)
}

func TestADoubtThatARestoreHasWidenedSparesTheJobsThatBeganSince(t *testing.T) {
	w := newWorld(t)
	shrunk := w.startSharing("shrunk", Stake{CPUs: 1})
	w.pass(10_000)
	w.entry(func() { w.book.Recover(2, noon+2000, 0); w.book.ConfirmAll() })
	next := w.startSharing("next", Stake{GPUs: 1})
	w.pass(20_000)
	w.entry(func() { w.book.DateUnsure(w.book.Find(shrunk), ranges.Of(1), noon+2000, w.date()) })
	w.endAll(shrunk, next)
	w.wantBill(next, 30_000, 20_000, 0)
}
