package joblog

import (
	"cmp"
	"errors"
	"slices"
)

// maxPeriods is how many an archive keeps apart. Past it the two oldest are joined.
const maxPeriods = 32

var errCopying = errors.New("it is still copying the other roots' records; start any root that is down, and try again in a minute")

// Period is a span of time, in Unix milliseconds. A From of 0 is all the past.
type Period struct {
	From, Until int64
}

// lack says which jobs an archive may be missing: those that were recorded while its root skipped entries of the
// log, or before its file was made. Copying another archive to its end leaves what both are missing.
type lack struct {
	Periods []Period // in order, and apart
	Sought  bool     // another root may yet have those jobs, so nothing is answered from this archive
	After   uint64   `cbor:",omitempty"` // the records that are sought all have higher numbers

	// PastGivenUp says that a period from 0 had been accepted as lost before others were sought. No later damage is its cause.
	PastGivenUp bool `cbor:",omitempty"`
}

func (l *lack) beginsAtZero() bool { return len(l.Periods) > 0 && l.Periods[0].From == 0 }

func (l *lack) add(after uint64, periods ...Period) {
	for _, p := range periods {
		if p.From < p.Until {
			if !l.Sought || after < l.After {
				l.After = after
			}
			l.PastGivenUp = l.PastGivenUp || !l.Sought && l.beginsAtZero()
			l.Periods, l.Sought = append(l.Periods, p), true
		}
	}
	slices.SortFunc(l.Periods, func(a, b Period) int { return cmp.Compare(a.From, b.From) })
	var joined []Period
	for i, p := range l.Periods {
		if last := len(joined) - 1; last >= 0 && (p.From <= joined[last].Until || i <= len(l.Periods)-maxPeriods) {
			joined[last].Until = max(joined[last].Until, p.Until)
		} else {
			joined = append(joined, p)
		}
	}
	l.Periods = joined
}

// fill follows a copy of all of another archive. What that one has stopped seeking is lost.
func (l *lack) fill(other lack) {
	l.Periods = overlap(l.Periods, other.Periods)
	l.Sought = l.Sought && other.Sought && len(l.Periods) > 0
	l.PastGivenUp = l.PastGivenUp || other.PastGivenUp
}

func (l *lack) check() error {
	if l.Sought {
		return errCopying
	}
	return nil
}

// overlap returns the times that are in both lists.
func overlap(some, others []Period) (both []Period) {
	for _, a := range some {
		for _, b := range others {
			if p := (Period{max(a.From, b.From), min(a.Until, b.Until)}); p.From < p.Until {
				both = append(both, p)
			}
		}
	}
	return both
}

// covers reports whether a search for l has been one for all that another lack seeks.
func (l *lack) covers(other lack) bool {
	return !other.Sought || l.Sought && l.After <= other.After && l.includes(other.Periods)
}

func (l *lack) includes(periods []Period) bool {
	return slices.Equal(overlap(l.Periods, periods), periods)
}
