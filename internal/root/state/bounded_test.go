package state

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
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
