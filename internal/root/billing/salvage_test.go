package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// forgetUpToNow has some nodes lose all that they have measured so far.
func (w *world) forgetUpToNow(nodes ranges.Set) {
	forgotten := Period{0, w.clock.Now}
	w.edit = func(a *wire.Answer) {
		if lost := forgotten.common(Period{a.From, a.Until}); lost.Length() > 0 {
			for node := range a.Nodes.Common(nodes).All {
				a.Millis, a.Joules = a.Millis-lost.Length(), a.Joules-joules(node, lost)
			}
		}
	}
}

func TestADateLeavesWhatWasMeasuredOnOtherNodes(t *testing.T) {
	const ran, perNumber = 200_000, 300_000 // node n draws n times as many joules
	leave := func(w *world, job Key) {
		w.entry(func() { w.book.Resize(w.book.RunsOf(job.ID), job.Started+20_000, w.date(), ranges.Set{1, 20}, "fewer") })
	}
	guest := func(w *world, job Key) {
		w.end(w.place(Key{"guest", job.Started + 20_000}, power.High, ranges.Of(20)), 0, Dated)
	}
	for name, date := range map[string]func(*world, Key){"it leaves a node": leave, "a guest has that node": guest} {
		for _, forgetful := range []ranges.Set{{1, 20}, {1, 21}} {
			w := newWorld(t)
			job := w.start("7", 1, 20)
			w.pass(ran)
			w.end(job, 0, Noticed)
			w.pass(1000)
			w.forgetUpToNow(forgetful)
			w.collector.MostDraw = 40 * power.Kilowatt
			date(w, job)
			w.pass(10_000)
			got, owed := w.last(job), int64(190*perNumber+20*perNumber/10)
			least := owed - 1000*ran/100*9 // node 20 may have drawn a third more than it did
			if forgetful.Size() < 20 {
				least = owed
			}
			doubt := 19*ran + 20_000 - got.Measured
			if s := got.Sums; s.Joules > owed || s.Joules < least || s.Joules+doubt*owed/(19*ran) < owed {
				t.Errorf("if %s and %v have forgotten, it owes %d J and has %+v", name, forgetful, owed, s)
			}
		}
	}
}

func TestAnEarlierEndLeavesWhatASteadyJobDrewBeforeIt(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) { a.Joules, a.Draws[0] = a.Millis, power.Kilowatt }
	job := w.start("7", 1, 1)
	w.pass(600_000)
	w.edit = func(a *wire.Answer) { a.Millis, a.Joules = 0, 0 }
	w.end(job, 333_300, Dated)
	w.pass(10_000)
	w.wantBill(job, 266_700, 266_700, 0)
}

func TestAJobThatGainsNodesKeepsWhatItsFirstOnesHaveForgotten(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(100_000)
	w.end(job, 0, Noticed)
	w.pass(1000)
	w.forgetUpToNow(ranges.Of(1))
	w.entry(func() { w.book.Resize(w.book.RunsOf("7"), job.Started, w.date(), ranges.Set{1, 4}, "more") })
	w.pass(10_000)
	if s := w.last(job).Sums; s.Gap > 0 || s.Joules != 6*150_000 {
		t.Errorf("it has %+v", s)
	}
}
