package state

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/testutil/allocated"
)

func TestAChangeOfALimitVisitsEachOtherLimitOnlyAFewTimes(t *testing.T) {
	cost := func(limits int) uint64 {
		a := newAsked(t)
		a.ask(importOf("hall n[001-064] 19000"), "")
		for i := range int64(limits) {
			hours := calendar.Hours{Start: 900 * i, End: 900 * (i + 1), Days: must(calendar.ParseDays("mon-fri"))}
			times := Times{Daily: &hours, Zone: "UTC", Offsets: calendar.OffsetsOf(time.UTC)}
			a.ask(Request{Kind: AddLimit, Name: fmt.Sprint("q", i), Circuit: "hall", Watts: 18_000, Now: secondsIn(0), Times: &times}, "")
		}
		return allocated.By(func() { a.ask(changeOf("q0", 0, 17_000, nil), "") })
	}
	if few, many := cost(10), cost(80); many > 16*few {
		t.Errorf("a change takes %d bytes beside 10 limits, and %d beside 80", few, many)
	}
}

func TestAnEntryDoesNotCollectAnArrayWhosePriorityWaits(t *testing.T) {
	a := newAsked(t)
	const tasks = 2000
	for i := range tasks {
		a.ask(Request{Kind: StartJob, Name: fmt.Sprint("7_", i), Nodes: fmt.Sprintf("n%03d", 1+i%500)}, "")
	}
	raised := a.ask(Request{Kind: SetJobPriority, Name: "7", Priority: power.High}, "")
	a = a.restored()
	if bytes := allocated.By(func() { a.tell(Update{}) }); bytes > 8*tasks || a.Outcome(raised) != (Outcome{}) {
		t.Errorf("an empty entry took %d bytes, and left the outcome %+v", bytes, a.Outcome(raised))
	}
	for i := range tasks {
		a.ask(Request{Kind: EndJob, Name: fmt.Sprint("7_", i)}, "")
	}
	if a.Outcome(raised).ReplacedBy != a.Revision || a.Recount() != nil {
		t.Errorf("after the last task's end, the outcome is %+v, and a recount gives %v", a.Outcome(raised), a.Recount())
	}
}
