package billing

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

// spike has each node draw 9 kW in the eighth second.
func (w *world) spike() {
	w.edit = func(a *wire.Answer) {
		for i := range a.Draws {
			if at := a.From + (a.Until-a.From)*int64(2*i+1)/8 - noon; at > 7000 && at < 8000 {
				a.Draws[i] = 9000 * power.Watts(a.Nodes.Size())
			}
		}
	}
}

func TestNodesThatAnswerApartShareOnePeak(t *testing.T) {
	for guest, want := range map[bool]power.Watts{false: 27_000, true: 18_000} {
		w := newWorld(t)
		w.spike()
		job := w.start("7", 1, 3)
		w.silent = ranges.Of(2)
		if w.pass(4000); guest {
			w.start("8", 3, 3)
		}
		w.pass(8000)
		w.silent = nil
		w.end(job, 0, Noticed)
		if w.pass(5000); w.last(job).Peak != want {
			t.Errorf("the peak is %v, want %v", w.last(job).Peak, want)
		}
	}
}

func TestAPeakInTheTimeThatARestoreLostIsFoundAgain(t *testing.T) {
	w := newWorld(t)
	w.spike()
	job := w.start("7", 1, 1)
	w.pass(3000)
	backup := w.backUp()
	w.pass(60_000)
	w.restore(backup, 2)
	w.entry(w.book.ConfirmAll)
	w.end(job, 0, Noticed)
	if w.pass(8000); w.last(job).Peak != 9000 {
		t.Errorf("the peak is %v", w.last(job).Peak)
	}
}

func TestThePeakIsFoundThoughItsSurveyIsInterrupted(t *testing.T) {
	for _, elected := range []bool{true, false} {
		w := newWorld(t)
		w.edit = func(a *wire.Answer) { clear(a.Draws[:]) } // as when a manager answers for silent nodes
		job := w.start("7", 1, 3)
		w.pass(12_000)
		w.end(job, 0, Noticed)
		w.pass(1000)
		w.silent = ranges.Of(2)
		if w.pass(5000); elected {
			w.elect()
		}
		w.silent = nil
		w.spike()
		if w.pass(60_000); w.last(job).Peak != 27_000 || len(w.collector.accounts) > 0 {
			t.Errorf("the peak is %v, and %d runs are still pursued", w.last(job).Peak, len(w.collector.accounts))
		}
	}
}

func TestAPeakThatNoAgentRemembersIsAtLeastTheMeanOfItsCount(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(4200)
	w.edit = func(a *wire.Answer) { a.Joules *= 2 }
	w.pass(3800)
	w.end(job, 0, Noticed)
	if w.pass(60_000); w.last(job).Peak != 3000 {
		t.Errorf("the peak is %v", w.last(job).Peak)
	}
}

func TestCountsOfOneEntryShareOnePeak(t *testing.T) {
	w := newWorld(t)
	w.edit = func(a *wire.Answer) { a.Draws[0] = 9000 * power.Watts(a.Nodes.Size()) }
	job := w.place(Key{"7", noon - 2000}, power.Normal, ranges.Of(1, 2))
	w.end(job, 0, Dated)
	r := w.book.Find(job)
	r.Owed = append(regions{{ranges.Of(1), r.Period}}.cutAt(noon-1000), Region{ranges.Of(2), r.Period})
	if w.pass(5000); w.last(job).Peak != 18_000 {
		t.Errorf("the peak is %v", w.last(job).Peak)
	}
}
