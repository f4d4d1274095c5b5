package cli

import (
	"errors"
	"fmt"
	"time"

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
