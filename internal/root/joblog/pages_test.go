package joblog

import (
	"bytes"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/state"
)

func pageOf(hour int64, number uint64, minutes int) drawlog.Page {
	page := drawlog.Page{Number: firstNumber + number, From: hour * drawlog.PageLength}
	for i := range int64(minutes) {
		page.Minutes = append(page.Minutes, drawlog.Span{Millis: drawlog.Minute, Joules: 12e8 + (hour*60+i)*7919%1e8, Peak: 23e6, LowestCeiling: 24e6, HighestCeiling: 24e6})
	}
	return page
}

func minutesIn(k *Keeper, ofLog ...drawlog.Page) int64 {
	steps := drawlog.NewSteps(0, 1<<50)
	must(k.SumDraw(steps, ofLog))
	return steps.Spans[0].Millis / drawlog.Minute
}

func TestARootThatWasDownForHoursFetchesTheirDraw(t *testing.T) {
	withTrio(t, func(r *trio) {
		r.stop(2)
		for hour := range int64(6) {
			minute := drawlog.Dated{From: epoch*1000 + hour*drawlog.PageLength, Span: drawlog.Span{Millis: drawlog.Minute}}
			r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Minutes: []drawlog.Dated{minute}}}})
		}
		back := r.start(2, false)
		time.Sleep(time.Second)
		must(0, back.Whole())
		if got := minutesIn(back, r.state.Book().Draw.Pages()...); got != 6 {
			r.t.Errorf("it has %d minutes", got)
		}
	})
}

func TestARestoreKeepsTheOpenHourIfOneRootKeptItsFile(t *testing.T) {
	for _, later := range []int64{5, 70} { // minutes after the backup: within its hour, and into the next
		withTrio(t, func(r *trio) {
			date := int64(epoch * 1000)
			draw := func(minutes int64) {
				for range minutes {
					minute := drawlog.Dated{From: date, Span: drawlog.Span{Millis: drawlog.Minute}}
					date += drawlog.Minute
					r.apply(state.Command{Bills: &billing.Entry{Draw: &drawlog.Entry{Minutes: []drawlog.Dated{minute}, Until: date}}})
				}
			}
			draw(2)
			must(0, r.keepers[0].Load().AwaitWhole(r.t.Context()))
			backup, _, err := r.keepers[0].Load().Export(new(Cursor))
			snapshot := must(r.state.Snapshot(), err)
			draw(later)
			time.Sleep(2 * time.Second)
			r.restore(snapshot)
			r.dirs[1], r.dirs[2] = r.t.TempDir(), r.t.TempDir()
			for i := range r.dirs {
				r.start(i, false, backup()...)
			}
			draw(3)
			for i := range r.dirs {
				k := r.keepers[i].Load()
				must(0, k.AwaitWhole(r.t.Context()))
				must(0, k.file.check())
				if got, want := minutesIn(k, r.state.Book().Draw.Pages()...), 2+later+3; got != want {
					r.t.Errorf("root %d has %d minutes, want %d", i+1, got, want)
				}
			}
		})
	}
}

func TestABackupHasThirteenMonthsOfTheDrawAndARestoreCountsNoMinuteTwice(t *testing.T) {
	old, a := newKeeper(t)
	var pages []drawlog.Page
	for hour := range int64(maxPages + 5) {
		pages = append(pages, pageOf(hour+1, uint64(hour), 2))
	}
	must(a.save(news{pages: pages}, 0))
	var backup []byte
	for cursor, more := (Cursor{}), true; more; {
		batch, rest, err := old.Export(&cursor)
		backup, more = append(backup, must(batch, err)()...), rest
	}
	restored, b := newKeeper(t)
	must(b.save(news{pages: []drawlog.Page{pageOf(100, firstNumber, 1)}}, 0)) // an older backup had this page while it was open
	must(0, restored.Import(bytes.NewReader(backup)))
	must(b.save(news{pages: []drawlog.Page{pageOf(200, firstNumber+1, 1)}}, 0))
	if must(0, restored.file.check()); minutesIn(restored) != 2*maxPages {
		t.Errorf("it has %d minutes, want %d", minutesIn(restored), 2*maxPages)
	}
}
