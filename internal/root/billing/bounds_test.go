package billing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"wattlease/internal/base/ranges"
)

func TestRunsThatEndTogetherAreKeptUntilTheyAreCounted(t *testing.T) {
	w := newWorld(t)
	w.book.room = room{usual: 50, most: 1000}
	var jobs []Key
	for i := range uint32(40) {
		jobs = append(jobs, w.share(Key{fmt.Sprint(i), w.date()}, ranges.Of(1+i/2), Stake{CPUs: 1}))
	}
	w.silent = ranges.Set{1, 21}
	w.pass(4000)
	w.endAll(jobs...)
	w.silent = nil
	w.pass(10_000)
	for i, job := range jobs {
		w.wantBill(job, 3000*int64(1+i/2), 4000, 0)
	}
	w.pass(leastMemory.Milliseconds())
	if w.entry(func() {}); w.book.IsFlooded() || w.book.Shortfall.Bound != 0 {
		t.Errorf("the book weighs %d, and has given up %+v", w.book.weight, w.book.Shortfall)
	}
}

func TestARevivedRunIsNotRevivedAgainOnceItIsForgotten(t *testing.T) {
	for _, most := range []int{1000, 100} {
		w := newWorld(t)
		backup := copied(w.book.Image())
		for node := range uint32(20) {
			w.start(fmt.Sprint(node), node+1, node+1)
		}
		w.pass(10_000)
		var files []Inheritance
		for _, r := range w.book.AllRuns() {
			files = append(files, w.book.Bequest(r))
		}
		w.book = new(Book)
		w.book.Load(backup)
		w.elect()
		w.book.room = room{usual: 50, most: most}
		w.entry(func() { w.book.Recover(2, noon, 0) })
		for range 3 {
			w.collector.Inherit(files, func(string) ranges.Set { return ranges.Set{1, 21} })
			w.pass(leastMemory.Milliseconds())
		}
		if revived := w.book.LastRun; revived != 20 || (len(w.book.ended) == 20) != (most == 1000) {
			t.Errorf("with room for %d, %d runs were revived, and %d are kept", most, revived, len(w.book.ended))
		}
	}
}

func TestANeighbourNeverPaysByStakesThatWereForgotten(t *testing.T) {
	for changes, exact := range map[int64]bool{2 * maxStays: true, 2 * maxDatedStays: false} {
		w := newWorld(t)
		w.silent = ranges.Of(1)
		neighbour, busy := w.startSharing("neighbour", Stake{GPUs: 1}), w.startSharing("busy", Stake{GPUs: 7})
		w.pass(20_000) // 30 kJ
		for i := range changes {
			w.share(busy, ranges.Of(1), Stake{GPUs: 1, CPUs: i})
			w.pass(1000)
		}
		w.silent = nil
		w.elect()
		w.endAll(neighbour, busy)
		w.pass(60_000)
		got, owed := w.last(neighbour).Sums, 30_000/8+changes*1500/2
		if got.Joules > owed+1 || got.Joules+got.Gap < owed-1 || (got.Gap == 0) != exact || (w.book.Shortfall.Bound == TooManyChanges) == exact {
			t.Errorf("after %d changes it owes %d J and has %+v, and the book has given up %+v", changes, owed, got, w.book.Shortfall)
		}
	}
}

func TestARunThatChangesEveryTwoSecondsTakesBoundedRoomAndLosesNothing(t *testing.T) {
	w := newWorld(t)
	job := Key{"7", w.date()}
	for i := range uint32(2 * maxDatedStays) {
		w.share(job, ranges.Set{1, 2 + i%2})
		w.pass(2000)
	}
	w.endAll(job)
	if w.wantBill(job, maxDatedStays*12_000, maxDatedStays*6000, 0); len(w.book.Find(job).Stays) > maxDatedStays {
		t.Error("it has too many stays")
	}
}

func TestABusyJobIsNoNeighbourOnANodeThatItLeftLongAgo(t *testing.T) {
	w := newWorld(t)
	busy := w.share(Key{"busy", w.date()}, ranges.Of(1, 2), Stake{GPUs: 7})
	w.pass(2000)
	for i := range uint32(800) { // node 3 in every other tenth of a second
		w.share(busy, ranges.Set{2, 3 + i%2}, Stake{GPUs: 7})
		w.pass(100)
	}
	guest := w.share(Key{"guest", busy.Started + 10_000}, ranges.Of(1), Stake{GPUs: 1})
	w.end(guest, 52_000, Dated)
	w.endAll(busy)
	w.wantBill(guest, 30_000, 20_000, 0)
	w.wantBill(busy, 3000+2*123_000+3*60_000, 2000+82_000+40_000, 0)
}

func TestAnOldJobsShareIsCorrectedForTenMinutes(t *testing.T) {
	w := newWorld(t)
	a, b := w.startSharing("a", Stake{GPUs: 1}), w.startSharing("b", Stake{GPUs: 1})
	w.pass(1_200_000)
	w.entry(func() {
		w.book.DateStakes(w.book.Find(a), []Stake{{GPUs: 3}}, w.date()-560_000, w.date(), Reach{DateSlack, DateSlack})
	})
	w.endAll(a, b)
	w.wantBill(b, 640*750+560*375, 1_200_000, 0)
}

// Jobs with stakes come and go over a month's end, and are told of late. The book has room for only a few.
func TestWithTinyBoundsABillIsRightOrHasAGapThatIsExplained(t *testing.T) {
	type job struct {
		Period
		node uint32
		gpus int64
	}
	for seed := range uint64(150) {
		w, rng := newWorld(t), rand.New(rand.NewPCG(seed, 7))
		w.clock.Stepped = LastMonthsEnd(noon) - noon - 100*rng.Int64N(400)
		w.entry(func() {})
		w.book.LastStep, w.book.room = step{}, []room{{}, {30, 10_000}, {30, 60}}[seed%3]
		jobs, began := make([]job, 12), w.clock.Now
		for i := range jobs {
			from := began + 100*rng.Int64N(200)
			jobs[i] = job{Period{from, from + 100 + 100*rng.Int64N(200)}, 1 + rng.Uint32N(3), 1 + rng.Int64N(4)}
		}
		lateBy := func(i int) int64 { return int64(i%3) * 3000 }
		for w.clock.Now < began+50_000 {
			w.silent = ranges.Of(uint32(w.clock.Now / 7000 % 6))
			for i, j := range jobs {
				key := Key{fmt.Sprint(i), j.From + w.clock.Stepped}
				if w.clock.Now == j.From+lateBy(i) {
					w.share(key, ranges.Of(j.node), Stake{GPUs: j.gpus})
				} else if w.clock.Now == j.Until+lateBy(i) {
					w.end(key, lateBy(i), Noticed)
				}
			}
			w.pass(100)
		}
		w.silent = nil
		w.pass(40_000)
		month := LastMonthsEnd(w.date()) - w.clock.Stepped
		for i, j := range jobs {
			for _, p := range []Period{j.within(Period{0, month}), j.within(Period{month, Forever})} {
				var owed float64
				for at := p.From; at < p.Until; at += 100 {
					var all int64
					for _, other := range jobs {
						if other.node == j.node && other.Overlaps(Period{at, at + 100}) {
							all += other.gpus
						}
					}
					owed += float64(joules(j.node, Period{at, at + 100})*j.gpus) / float64(all)
				}
				if p.Length() == 0 {
					continue
				}
				got := w.last(Key{fmt.Sprint(i), p.From + w.clock.Stepped})
				paid, mostInGap := float64(got.Sums.Joules), float64(got.Sums.Gap*2*int64(j.node))
				explained := got.Sums.Gap == 0 || w.book.Shortfall.Bound == TooManyEnds
				settled := w.book.Shortfall.Bound == 0
				if got.Lasted != p.Length() || !explained || settled && (paid > 1.01*owed+5 || paid+mostInGap < 0.99*owed-5) {
					t.Fatalf("with seed %d, job %d owes %.0f J for %v, and has %+v", seed, i, owed, p, got)
				}
			}
		}
	}
}

func TestKeptRecordsThatCannotAllBeCorrectedAreReported(t *testing.T) {
	for most, bound := range map[int]Bound{1000: 0, 60: TooManyKept} {
		w := newWorld(t)
		backup := w.backUp()
		for i := range 5 {
			job := w.start(fmt.Sprint(i), 1, 1)
			w.pass(2000)
			w.endAll(job)
		}
		w.restore(backup, 2)
		w.book.room.most = most
		if w.offerKept(w.records); w.book.Shortfall.Bound != bound {
			t.Errorf("with room for %d the book has given up %+v", most, w.book.Shortfall)
		}
	}
}
