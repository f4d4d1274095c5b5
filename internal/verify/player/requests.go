package player

import (
	"fmt"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// Answer is how a request ended for its client.
type Answer struct {
	Outcome  scenario.Outcome
	AtUS     int64
	Revision uint64 // if it was saved
	Error    string // if it was not
}

// Record puts the answer in its request's line. It returns an error if the event expects
// another outcome.
func (a Answer) Record(e *scenario.Event, line *record.Request) error {
	line.Outcome, line.Error = a.Outcome, a.Error
	switch a.Outcome {
	case scenario.OK:
		line.SavedUS, line.Revision = &a.AtUS, &a.Revision
	case scenario.Refused:
		line.AnsweredUS = &a.AtUS
	}
	if e.Expect != "" && e.Expect != a.Outcome {
		return fmt.Errorf("at %v: expected %s, got %s", e.At, e.Expect, a.Outcome)
	}
	return nil
}
