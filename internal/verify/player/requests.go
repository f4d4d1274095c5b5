package player

import (
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// LimitsSet returns the limits that a state's last entry set, for its ledger line.
func LimitsSet(s *state.State) map[string]power.Watts {
	if s.Wiring != s.Revision {
		return nil
	}
	limits := map[string]power.Watts{}
	for _, c := range s.Circuits {
		if c.LimitSet == s.Revision {
			limits[c.Name] = c.Limit
		}
	}
	return limits
}

// Replaceable reports whether a change is done once a later one that replaced it is. A floor
// or a move is not: its successor may name only some of its nodes.
func Replaceable(do scenario.Action) bool { return do == scenario.SetCap || do == scenario.SetLimit }

// Answer is how a request ended for its client.
type Answer struct {
	Outcome  scenario.Outcome
	AtUS     int64
	Revision uint64 // if it was saved
	Error    string // if it was not
}

// Record puts the answer in its request's line.
func (a Answer) Record(line *record.Request) {
	line.Outcome, line.Error = a.Outcome, a.Error
	switch a.Outcome {
	case scenario.OK:
		line.SavedUS, line.Revision = &a.AtUS, &a.Revision
	case scenario.Refused:
		line.AnsweredUS = &a.AtUS
	}
}
