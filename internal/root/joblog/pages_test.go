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
		if got := minutesIn(back, r.state.Bills.Draw.Pages()...); got != 6 {
			r.t.Errorf("it has %d minutes", got)
		}
	})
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
