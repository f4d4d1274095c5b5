package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Key names a promise.
type Key string

// The promises.
const (
	Cap           Key = "cap"
	FloorOnCutoff Key = "floor_on_cutoff"
	CapChange     Key = "cap_change"
	OneEnclave    Key = "one_enclave"
	Reuse         Key = "reuse"
	Feed          Key = "feed" // only with a meter
)

// Keys lists the promises of every run, in the order that they are shown.
var Keys = []Key{Cap, FloorOnCutoff, CapChange, OneEnclave, Reuse}

// Keys lists those of this run.
func (r *Report) Keys() []Key {
	if r.Promises[Feed] != nil {
		return append(slices.Clip(Keys), Feed)
	}
	return Keys
}

// maxListed is how many of a promise's violations a report lists: the earliest.
const maxListed = 100

// Report is the verdict on a record.
type Report struct {
	OK         bool             `json:"ok"`
	Promises   map[Key]*Promise `json:"promises"`
	Scores     Scores           `json:"scores"`
	Incomplete []string         `json:"incomplete,omitempty"` // signs that the record was cut off
	Doubts     []string         `json:"doubts,omitempty"`     // what the record cannot show to be right or wrong
	Unexpected []Unexpected     `json:"unexpected,omitempty"`
	Analysis   *Analysis        `json:"-"`
	Circuits   []CircuitMargin  `json:"-"`
}

// Promise is the verdict on one promise.
type Promise struct {
	OK         bool        `json:"ok"`
	Violations []Violation `json:"violations"`
	Count      int         `json:"count"` // of violations, listed or not
	// Unjudged says that the violations may come from a change that the record lacks.
	Unjudged bool `json:"unjudged,omitempty"`
	// WithinClockError lists what looks like a violation, but may be no more
	// than the difference between two machines' clocks. It passes.
	WithinClockError []Violation `json:"within_clock_error,omitempty"`
}

// Violation is one place and time at which a promise broke.
type Violation struct {
	TimeUS  int64   `json:"t_us"`
	Seconds float64 `json:"at_s"`             // the same time, from time zero
	ForUS   int64   `json:"for_us,omitempty"` // how long it lasted, if it is more than an instant
	Where   string  `json:"where"`
	What    string  `json:"what"`
}

func (v Violation) String() string {
	lasted := ""
	if v.ForUS > 0 {
		lasted = fmt.Sprintf(" for %v", duration(v.ForUS))
	}
	return fmt.Sprintf("at %.6f s%s, %s: %s", v.Seconds, lasted, v.Where, v.What)
}

// BrokenError says which promises a run broke.
type BrokenError struct{ Keys []string }

func (e *BrokenError) Error() string { return "the run broke " + strings.Join(e.Keys, ", ") }

// ExitCode tells a broken promise from a run that could not be judged.
func (*BrokenError) ExitCode() int { return 1 }

// UnexpectedError says that every promise held, but a request did not end as its scenario expects.
type UnexpectedError struct{ First Unexpected }

func (e *UnexpectedError) Error() string {
	return "every promise held, but not every expect: " + e.First.What
}

// ExitCode is that of a broken promise.
func (*UnexpectedError) ExitCode() int { return 1 }

// Judged reports whether the record is whole and leaves no doubt. If not, a promise with no violation may still have been broken.
func (r *Report) Judged() bool { return len(r.Incomplete) == 0 && len(r.Doubts) == 0 }

// Err returns nil if the run passed, a *BrokenError if it broke a promise, an *UnexpectedError
// if only a request ended wrongly, and another error if its record is incomplete or leaves a doubt.
func (r *Report) Err() error {
	var broken []string
	for _, key := range r.Keys() {
		if p := r.Promises[key]; !p.OK && !p.Unjudged {
			broken = append(broken, string(key))
		}
	}
	switch {
	case len(broken) > 0:
		return &BrokenError{broken}
	case len(r.Incomplete) > 0:
		return errors.New("the record is cut off, so the run cannot be judged: " + r.Incomplete[0])
	case len(r.Doubts) > 0:
		return errors.New("the run cannot be judged: " + r.Doubts[0])
	case len(r.Unexpected) > 0:
		return &UnexpectedError{r.Unexpected[0]}
	}
	return nil
}
