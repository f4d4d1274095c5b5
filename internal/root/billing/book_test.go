package billing

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/cause"
	"wattlease/internal/protocol/wire"
)

var histories = flag.Uint64("histories", 250, "how many TestBillsAreExactWhateverComesLate draws")

// truth is what the test knows of a run, apart from the book.
type truth struct {
	key          Key
	rank         int
	nodes, later ranges.Set // it has the second from resized on
	resized      int64
	ended        int64
	undated      Period
}

func (r *truth) has(node uint32, at int64) bool {
	nodes := r.nodes
	if at >= r.resized {
		nodes = r.later
	}
	return r.key.Started <= at && at < r.ended && nodes[0] <= node && node < nodes[1]
}

// Jobs overlap, start and end in the past, change size and have their ends moved. Leaders change, and answers are lost, divided, delayed and repeated.
func TestBillsAreExactWhateverComesLate(t *testing.T) {
	for seed := range *histories {
		w, rng := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.chaos = rng
		var runs []*truth
		for range 40 {
			w.pass(1000, func() {
				if rng.IntN(8) == 0 {
					runs = w.changeJobs(runs)
				}
			})
			if rng.IntN(10) == 0 {
				w.elect()
			}
		}
		for _, r := range runs {
			if r.ended == Forever {
				r.ended = w.date()
				w.end(r.key, 0, Noticed)
			}
		}
		w.pass(10_000)
		w.chaos = nil
		w.pass(20_000)
		if w.checkBills(runs); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func (w *world) changeJobs(runs []*truth) []*truth {
	rng, priorities := w.chaos, []power.Priority{power.Low, power.Normal, power.High}
	ago, first := 100*rng.Int64N(2)*rng.Int64N(150), 20+rng.Uint32N(30)
	nodes := ranges.Set{first, first + 1 + rng.Uint32N(20)}
	if len(runs) == 0 || rng.IntN(4) == 0 {
		r := &truth{key: Key{fmt.Sprint(len(runs)), w.date() - ago}, rank: rng.IntN(3), nodes: nodes, resized: Forever, ended: Forever}
		w.place(r.key, priorities[r.rank], nodes)
		return append(runs, r)
	}
	switch r := runs[rng.IntN(len(runs))]; {
	case rng.IntN(5) == 0:
		r.undated = Period{w.date() - ago, w.date() - ago/200*100}
		w.entry(func() { w.book.SetUndated(w.book.Find(r.key), r.undated.From, r.undated.Until) })
	case rng.IntN(3) == 0 && r.ended == Forever && r.resized == Forever && w.date() > r.key.Started:
		r.later, r.resized = nodes, w.date()
		w.place(r.key, priorities[r.rank], nodes)
	default:
		if r.ended = max(w.date()-ago, r.key.Started); r.ended <= r.resized {
			r.resized = Forever
		}
		w.end(r.key, ago, Dated)
	}
	return runs
}

func (w *world) checkBills(runs []*truth) {
	want := map[*truth]Sums{}
	slices.SortStableFunc(runs, func(a, b *truth) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.key.Started, b.key.Started)) })
	for node := range uint32(70) {
		for at := int64(noon - 15_000); at < noon+40_000; at += 100 {
			var above []*truth
			for _, r := range slices.Backward(runs) {
				if sums, step := want[r], (Period{at, at + 100}); r.has(node, at) {
					takes := func(other *truth) bool { // unless r began in undated time that still lasts
						return r.key.Started <= other.undated.From || at >= other.undated.Until
					}
					if sums.Had += 100; slices.ContainsFunc(above, takes) || r.undated.Overlaps(step) {
						sums.Gap += 100
					} else {
						sums.Joules += joules(node, step)
					}
					want[r], above = sums, append(above, r)
				}
			}
		}
	}
	for _, r := range runs {
		w.wantBill(r.key, want[r].Joules, want[r].Had, want[r].Gap)
	}
}

func TestARunHasOneRecordIfNothingComesLate(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) { a.Draws[0] = 6000 }
	job := w.start("7", 1, 2)
	w.pass(10_000)
	w.end(job, 0, Noticed)
	w.pass(200)
	r := w.wantBill(job, 45_000, 20_000, 0)
	w.end(job, 200, Dated)
	if w.pass(60_000); len(w.records) != 1 || r.Corrects != 0 || len(w.collector.accounts) > 0 {
		t.Errorf("the records are %+v", w.records)
	}
}

func TestANodeThatAnswersLateMakesACorrectionThatNamesTheFirstRecord(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 2)
	w.pass(5000)
	w.silent = ranges.Of(2)
	w.pass(5000)
	w.end(job, 0, Noticed)
	w.pass(Patience.Milliseconds() + 100)
	first := w.wantBill(job, 15_000+12_000, 20_000, 6000)
	w.pass(600_000)
	w.silent = nil
	w.pass(31_000)
	if r := w.wantBill(job, 45_000, 20_000, 0); r.Corrects != first.Number || r.Number <= first.Number || len(w.records) != 2 {
		t.Errorf("the records are %+v", w.records)
	}
}

func TestTheBookTakesACountOnlyOnce(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 2)
	w.pass(10_000)
	again := Count{Run: 1, Edits: w.book.Find(job).Edits, Region: Region{ranges.Of(1), Period{noon + 1000, noon + 10_001}}, Measurement: Measurement{Millis: 9001, Joules: 1}}
	w.entry(func() { w.book.Apply(&Entry{Counts: []Count{again}}) })
	w.pass(10_000)
	w.end(job, 0, Noticed)
	w.pass(200)
	w.wantBill(job, 90_000, 40_000, 0)
}

func TestAnEarlierEndIsNeverOverchargedThoughTheNodesAreGone(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(3_600_000)
	w.silent = ranges.Of(1)
	w.end(job, 61_000, Dated)
	w.pass(4000)
	r := w.last(job)
	if r.Sums.Joules != joules(1, Period{noon, noon + r.Measured}) || r.Sums.Had != 3_539_000 || r.Sums.Gap > 200_000 {
		t.Errorf("%+v", r)
	}
}

func TestARunningJobShowsAGapOnlyForWhatIsOverdue(t *testing.T) {
	w := newWorld(t)
	w.start("7", 1, 2)
	w.pass(9900)
	healthy := w.book.Unsaved("7", w.clock.Now)[0]
	w.silent = ranges.Of(2)
	w.pass(10_000)
	if r := w.book.Unsaved("7", w.clock.Now)[0]; healthy.Sums.Gap != 0 || healthy.Measured != 16_000 || r.Sums.Gap < 5000 {
		t.Errorf("it has %+v, and then %+v", healthy, r)
	}
}

func TestALimitIsBlamedExactlyWhileItBoundHoweverLateTheNodesAnswer(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.silent = ranges.Of(1)
	for _, limit := range []string{"dr", ""} {
		w.pass(3300)
		w.limit = limit
		w.entry(func() {})
	}
	w.pass(100_000)
	w.elect()
	w.silent = nil
	w.end(job, 0, Noticed)
	w.pass(1000)
	want := []Hold{{Code: "cap", NodeMillis: 103_300}, {Code: "limit", Name: "dr", NodeMillis: 3300}}
	if got := w.last(job).Holds; !slices.Equal(got, want) {
		t.Errorf("%+v", got)
	}
}

func TestLimitsBeyondThoseThatAreNamedAreNotBlamedOnTheCap(t *testing.T) {
	var m Measurement
	for i := range maxNamed + 3 {
		m.add(Measurement{Holds: HoldsOf([wire.Causes]int64{wire.ByCap: 10}, []Hold{{Code: "limit", Name: fmt.Sprint(i), NodeMillis: 10}}, func(string) cause.Bounds { return cause.Bounds{} })})
	}
	if len(m.Holds) != maxNamed+1 || m.Holds[0] != (Hold{Code: "limit", NodeMillis: 30}) {
		t.Errorf("%+v", m.Holds)
	}
}

func TestAStepOfTheClocksShowsInTheDatesAndChangesNoBill(t *testing.T) {
	for _, step := range []int64{3_600_000, -3_600_000, -5000} {
		w := newWorld(t)
		across, before := w.start("7", 1, 1), w.start("8", 2, 2)
		w.pass(6000)
		dated := w.date()
		w.clock.Stepped = step
		w.entry(func() { w.book.End(w.book.Find(before), dated, Noticed) })
		w.pass(4000)
		w.end(across, 0, Noticed)
		ended := w.date()
		w.pass(1000)
		if a, b := w.wantBill(across, 15_000, 10_000, 0), w.wantBill(before, 18_000, 6000, 0); a.Ended != ended || b.Ended != dated {
			t.Errorf("after a step of %d ms, the records are %+v and %+v", step, a, b)
		}
	}
}

// The backup is 10 s into the run, and the recovery 20 s after that. The run ends 10 s later still.
func TestARevivedRunIsBilledOnlyAsFarAsSomethingShowsThatItRan(t *testing.T) {
	left := wire.Witness{Left: 1, Turned: noon + 14_500, Freed: noon + 14_500}
	for _, c := range []struct {
		name             string
		said             wire.Witness
		listed           bool
		by               Evidence
		had, wanted, gap int64
	}{
		{name: "its nodes have left it", said: left, by: Noticed, had: 14_000, wanted: 13_000, gap: 1500},
		{name: "its nodes have another job", said: wire.Witness{Turned: left.Turned}, by: Noticed, had: 14_000, wanted: 13_000, gap: 27_000},
		{name: "its agents are new, and a list lacks it", by: Missing, had: 14_000, wanted: 13_000, gap: 27_000},
		{name: "its agents are new, and its notice comes", by: Noticed, had: 40_000, wanted: 23_000, gap: 27_000},
		{name: "its nodes have kept it", said: wire.Witness{Kept: 1}, by: Missing, had: 40_000, wanted: 23_000, gap: 17_000},
		{name: "a list has it", said: left, listed: true, by: Missing, had: 40_000, wanted: 23_000, gap: 17_000},
	} {
		w := newWorld(t)
		job := w.start("7", 1, 1)
		w.pass(10_000)
		w.clock.Now += 20_000
		w.entry(func() { w.book.Recover(2, noon+10_000, 0) })
		w.elect()
		w.edit = func(a *wire.Answer) {
			if a.Job != 0 {
				a.Witness = c.said
				a.Millis, a.Vouched = 3000, noon+14_000 // the sensor has missed a second
			}
		}
		if w.pass(10_000); c.listed {
			w.entry(w.book.ConfirmAll)
		}
		w.end(job, 0, c.by)
		w.pass(1000)
		r, ranOn := w.last(job), c.had == 40_000
		if r.Sums.Had != c.had || r.Measured != c.wanted || r.Sums.Gap != c.gap || r.EndGuessed == ranOn || ranOn && r.Afterwards.Measured != 10_000 {
			t.Errorf("if %s, the record is %+v", c.name, r)
		}
	}
}

func TestARunThatOutlastsTheUpgradeKeepsTheLongestCountFromBefore(t *testing.T) {
	w := newWorld(t)
	job := w.place(Key{"7", noon - 60_000}, power.Normal, ranges.Of(1))
	w.entry(func() { w.book.Open(1, true) })
	for _, millis := range []int64{40_000, 50_000, 30_000} {
		w.collector.Inherit([]Inheritance{{Record: Record{Label: Label{Key: job}, Measured: millis, Sums: Sums{Joules: millis}}}}, nil)
		w.pass(2000)
	}
	w.end(job, 0, Noticed)
	w.pass(200)
	w.wantBill(job, 59_000, 66_000, 10_000)
}

func TestARunThatKeepsChangingTakesBoundedRoomAndLosesNothing(t *testing.T) {
	w := newWorld(t)
	job := Key{"7", w.date()}
	for i := range uint32(4 * maxStays) {
		w.place(job, power.Normal, ranges.Set{1, 2 + i%2})
		w.pass(10_000)
	}
	w.end(job, 0, Noticed)
	w.pass(200)
	if w.wantBill(job, 2*maxStays*60_000, 2*maxStays*30_000, 0); len(w.book.Find(job).Stays) > maxStays {
		t.Error("it has too many stays")
	}
}

func TestAFloodOfJobsTakesBoundedRoomAndLosesNoRecord(t *testing.T) {
	const jobs = 70_000
	w := newWorld(t)
	for i := range jobs {
		w.end(w.place(Key{fmt.Sprint(i), noon - 50}, power.Normal, ranges.Of(1)), 0, Noticed)
	}
	if len(w.book.ended) > 60_000 || len(w.collector.accounts) > 60_000 || len(w.book.ended)+len(w.records) != jobs {
		t.Errorf("the book has %d runs, and %d have records", len(w.book.ended), len(w.records))
	}
	if w.pass(Patience.Milliseconds() + 6100); w.book.Saving("", noon+100) {
		t.Errorf("only %d records have been saved", len(w.records))
	}
}

func TestAHostNeverPaysForAGuestThatTheBookHasForgotten(t *testing.T) {
	w := newWorld(t)
	host := w.start("host", 1, 1)
	w.pass(2000)
	guest := w.start("guest", 1, 1)
	w.pass(10_000)
	w.end(guest, 0, Noticed)
	w.pass(Memory.Milliseconds() + 8000)
	w.end(host, Memory.Milliseconds(), Dated)
	w.pass(1000)
	w.wantBill(host, 15_000, 20_000, 10_000) // all but the guest's time
}

func TestARunWhoseStartARecoveryLostGetsItsRecordFromARootsFile(t *testing.T) {
	w := newWorld(t)
	backup := copied(w.book.Image())
	job := w.start("7", 1, 1)
	var files []Inheritance
	for range 2 {
		w.pass(10_000)
		w.entry(func() { files = append(files, w.book.Bequest(w.book.Find(job))) })
	}
	w.book = new(Book)
	w.book.Load(backup)
	w.elect()
	w.entry(func() { w.book.Recover(2, noon, 0) })
	for _, file := range []int{0, 1, 0} {
		w.collector.Inherit(files[file:file+1], func(string) ranges.Set { return nil })
		w.pass(1000)
	}
	if r := w.wantBill(job, 27_000, 20_000, 2000); !r.EndGuessed || len(w.records) != 2 {
		t.Errorf("the records are %+v", w.records)
	}
	w.pass(10_000)
	for lasted, measured := range map[int64]int64{10_000: 0, 30_000: 18_000} { // a scheduler dates its end, and the file's sum cannot be divided
		w.entry(func() { w.book.End(w.book.Find(job), job.Started+lasted, Dated) })
		if r := w.book.Find(job).record(Period{0, Forever}); r.Measured != measured || r.Sums.Had != lasted {
			t.Errorf("after %d ms the record is %+v", lasted, r)
		}
	}
}

// BenchmarkASecondOfRunningJobs includes the encoding of entries, and answers that are worked out node by node.
func BenchmarkASecondOfRunningJobs(b *testing.B) {
	for _, size := range []struct{ nodes, jobs uint32 }{{9600, 600}, {250_000, 600}, {250_000, 50_000}} {
		b.Run(fmt.Sprintf("%d nodes, %d jobs", size.nodes, size.jobs), func(b *testing.B) {
			w, each := newWorld(b), size.nodes/size.jobs
			for i := range size.jobs {
				w.start(fmt.Sprint(i), 1+i*each, (i+1)*each)
			}
			w.pass(64_000)
			for b.Loop() {
				w.pass(1000)
			}
		})
	}
}
