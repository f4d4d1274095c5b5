package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/api"
)

// tabular holds the flags of a command whose answer a spreadsheet can take.
type tabular struct {
	common
	CSV bool `name:"csv" help:"Print a table for a spreadsheet."`
}

// Validate is called by kong.
func (f *tabular) Validate() error {
	if f.CSV && f.JSON {
		return errors.New("give --csv or --json, not both")
	}
	return nil
}

// parsePeriod reads --since and --until in this machine's zone. Either may be empty. A day as the end includes that day.
func parsePeriod(sinceText, untilText string) (since, until time.Time, err error) {
	now := time.Now()
	if sinceText != "" {
		since, err = calendar.ParsePast(sinceText, now)
	}
	if untilText == "" || err != nil {
		return since, until, err
	}
	until, err = calendar.ParsePast(untilText, now)
	if hour, minute, second := until.Clock(); hour+minute+second+until.Nanosecond() == 0 && !strings.Contains(untilText, ":") {
		until = until.AddDate(0, 0, 1)
	}
	return since, until, err
}

func noteLost(periods []api.Period) {
	for _, p := range periods {
		notef("note: jobs that ended from %s to %s may be missing, since no root has records of that time", stamp(p.From), stamp(p.Until))
	}
}

// numberCell leaves a number that is not known empty.
func numberCell(n *int64) string {
	if n == nil {
		return ""
	}
	return fmt.Sprint(*n)
}

// timeCell has the offset from UTC, since a local hour comes twice when summer time ends.
func timeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Local().Format(time.RFC3339)
}
