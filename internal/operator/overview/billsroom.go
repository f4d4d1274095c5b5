package overview

import (
	"time"

	"wattlease/internal/operator/warning"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
)

// BillsRoom says when bills last ran out of room.
type BillsRoom struct {
	Full      joblog.Day // had no room for some of its records
	Shortfall billing.Shortfall
}

var shortfalls = map[billing.Bound]string{
	billing.TooManyEnds:    "jobs ended faster than the roots could count them",
	billing.TooManyChanges: "a job on shared nodes changed more often than the roots remember",
	billing.TooManyMisses:  "a job's nodes had failed to answer too often",
	billing.TooLate:        "a scheduler dated a job back further than the roots remember",
	billing.TooManyKept:    "a recovery had kept more records than the roots can correct",
	billing.TooManySpells:  "throttled time was counted so late that its causes may be misnamed",
}

// warn speaks of the last day.
func (b BillsRoom) warn(w *warning.List, now time.Time) {
	if b.Full != 0 && b.Full >= joblog.DayOf(now) {
		w.Add(warning.BillsIncomplete, "so many jobs have ended today, in UTC, that there is no room for more records: later jobs are only in the totals of `wattlease usage`, and are not corrected")
	}
	if at := time.UnixMilli(b.Shortfall.Date); b.Shortfall.Bound != 0 && now.Sub(at) < 24*time.Hour {
		w.Add(warning.BillsIncomplete, "some bills are incomplete, since at %s %s", at.UTC().Format(time.RFC3339), shortfalls[b.Shortfall.Bound])
	}
}
