package billing

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

// A count has four sums of its nodes' draws. They miss the peak if the count is long, if its nodes have answered apart, or if a manager has answered for silent ones.
// So once such time is paid for, it is surveyed: all the nodes are asked again, for one checkpoint at a time, and only the peak is taken.

const (
	// surveyedPieces is how many checkpoints a survey reaches back, and surveyedAtOnce how many it asks for together.
	surveyedPieces, surveyedAtOnce = 100, 2

	// surveyPatience is for how long a piece waits for its last nodes.
	surveyPatience = 3 * time.Second

	// surveyRest is the wait before pieces that lacked some draws are asked for again. By then managers have forgotten their answers.
	surveyRest, surveyRetries = 12 * time.Second, 3
)

// Peak is a draw that a run had within a period that has been counted.
type Peak struct {
	Run   uint64      `cbor:"1,keyasint"`
	Edits uint64      `cbor:"2,keyasint"` // as in Count
	Draw  power.Watts `cbor:"3,keyasint"`
	Period
}

// survey is the search for one run's peak.
type survey struct {
	left    Period
	pieces  []*question
	missed  Period     // covers the pieces that lacked some draws
	retry   clock.Time // for those
	retries int
}

// extendSurvey adds a period to what is left of a run's survey.
func (c *Collector) extendSurvey(r *Run, p Period) {
	s := &c.accounts[r.Serial].survey
	s.left = s.left.covering(p)
	s.left.From = max(s.left.From, s.left.Until-c.surveyReach())
}

func (c *Collector) surveyReach() int64 { return surveyedPieces * c.book.checkpointGap() }

// lacksDraws reports whether a peak is too far under the mean of its period to be a sum of all the nodes.
func lacksDraws(peak power.Watts, joules int64, p Period) bool {
	return float64(peak)*float64(p.Length())/1000 < 0.98*float64(joules)
}

// doubtPeak has a count's time surveyed, if it may have missed the peak.
func (c *Collector) doubtPeak(r *Run, count *Count) {
	if !c.book.Format5 || count.Millis == 0 {
		return
	}
	joins := func(s Slice) bool { return s.Millis > 0 && s.Overlaps(count.Period) }
	comesToo := func(other Count) bool { return other.Run == r.Serial && joins(Slice{other.Period, other.Measurement}) }
	apart := slices.ContainsFunc(r.Slices, joins) || slices.ContainsFunc(c.entry.Counts, comesToo)
	count.Rough = apart || count.Length() > 2*c.book.checkpointGap() || lacksDraws(count.Peak, count.Joules, count.Period)
	if count.Rough {
		c.extendSurvey(r, count.Period)
	}
}

// pursuePeak goes on with a run's survey, and returns when that next needs a visit. Questions about energy come first.
func (c *Collector) pursuePeak(a *account) clock.Time {
	r, s, due := a.run, &a.survey, clock.Never
	s.pieces = slices.DeleteFunc(s.pieces, func(q *question) bool {
		p := Period{q.From, q.Until}
		if r.Owed.nodeMillis(p) > 0 { // it may no longer be the run's, and is surveyed after its new count if need be
			return true
		}
		if len(q.missing) > 0 && c.now.Sub(q.began) < surveyPatience {
			return false
		}
		if whole := c.takePeaks(r, q); !whole && s.retries < surveyRetries {
			s.missed, s.retry = s.missed.covering(p), c.now.Add(surveyRest)
		}
		return true
	})
	switch {
	case len(s.pieces) > 0 || s.left.Length() > 0:
	case s.missed.Length() > 0 && c.now < s.retry:
		due = s.retry
	case s.missed.Length() > 0:
		c.extendSurvey(r, s.missed)
		s.missed, s.retries = Period{}, s.retries+1
	case r.Unsurveyed.Length() > 0:
		c.entry.Surveyed, s.retries = append(c.entry.Surveyed, r.Serial), 0
		c.takeMeans(r)
	}
	for gap := c.book.checkpointGap(); len(a.questions) == 0 && s.left.Length() > 0 && len(s.pieces) < surveyedAtOnce; {
		p := Period{s.left.From, min((s.left.From/gap+1)*gap, s.left.Until)}
		for _, counted := range r.Slices { // a peak must lie in one, so that it goes with it
			if p.From < counted.Until {
				p.Until = min(p.Until, counted.Until)
			}
		}
		s.left.From = p.Until
		for _, region := range r.stayed(p) {
			for _, free := range c.notCharged(r, region) {
				region.Nodes = region.Nodes.Without(free.Region.common(region).Nodes)
			}
			if inner := r.From+gap < p.From && p.Until < r.Until-gap && !r.Outranked; !region.empty() {
				s.pieces = append(s.pieces, c.questionFor(r, region, inner))
			}
		}
	}
	for _, q := range s.pieces {
		due = min(due, max(c.pursue(r, q), c.now.Add(Tick)))
	}
	return due
}

// takePeaks puts a piece's higher draws into the entry, and reports whether all its nodes gave theirs.
func (c *Collector) takePeaks(r *Run, q *question) (whole bool) {
	whole = len(q.missing) == 0
	for _, heard := range q.answers {
		peak := Peak{r.Serial, r.Edits, slices.Max(heard.tally.Draws[:]), Period{q.From, q.Until}}
		if r.raisedBy(peak) != nil {
			c.entry.Peaks = append(c.entry.Peaks, peak)
		}
		whole = whole && !lacksDraws(peak.Draw, heard.tally.Joules, heard.Period)
	}
	return whole
}

// takeMeans ends a survey. A slice whose draws have died with their agents had at least its mean.
func (c *Collector) takeMeans(r *Run) {
	for _, s := range r.Slices {
		if lacksDraws(s.Peak, s.Joules, s.Period) && s.Length() >= firstCheckpoint {
			c.entry.Peaks = append(c.entry.Peaks, Peak{r.Serial, r.Edits, power.Watts(s.Joules * 1000 / s.Length()), s.Period})
		}
	}
}

// raisedBy returns the slice that has a peak's time and a lower peak, or nil.
func (r *Run) raisedBy(p Peak) *Slice {
	for i := range r.Slices {
		if s := &r.Slices[i]; p.Edits == r.Edits && s.From <= p.From && p.Until <= s.Until && s.Peak < p.Draw {
			return s
		}
	}
	return nil
}
