package api

import (
	"testing"
	"time"
)

func TestDatesThatAreOutOfOrderAreRefused(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	run := func(id string, started, ended int64, suspended ...int64) DatedRun {
		r := DatedRun{JobNotice: JobNotice{ID: id}, Started: at(started), Ended: at(ended)}
		for ; len(suspended) > 0; suspended = suspended[2:] {
			r.Suspended = append(r.Suspended, Period{at(suspended[0]), at(suspended[1])})
		}
		return r
	}
	for flaw, runs := range map[string][]DatedRun{
		"":                               {run("1", 0, 20, 10, 12, 15, 20), run("1", 25, 30), run("2", 0, 5)},
		"an end before the start":        {run("1", 20, 15)},
		"an end after the period":        {run("1", 20, 50)},
		"suspensions that overlap":       {run("1", 0, 30, 10, 20, 15, 25)},
		"a suspension after the end":     {run("1", 0, 30, 25, 35)},
		"a suspension before the period": {run("1", 0, 30, 5, 15)},
		"runs that overlap":              {run("1", 0, 20), run("1", 15, 30)},
		"runs that stand apart":          {run("1", 0, 20), run("2", 0, 5), run("1", 25, 30)},
	} {
		request := DateRuns{Period: Period{at(10), at(40)}, Runs: runs}
		if err := request.Check(); (err != nil) != (flaw != "") {
			t.Errorf("with the flaw %q, the answer is %v", flaw, err)
		}
	}
}
