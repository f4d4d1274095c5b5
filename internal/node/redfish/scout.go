package redfish

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/redfish/bmc"
)

// A search finds a node's limits, and a survey says whether it is off. Either may take far longer than a cut can wait, so
// they run beside the driver. What a BMC lists depends on whether its node is on, and on how far it has booted, so no search is final.

const (
	// surveyGap spaces the reads of what changes seldom.
	surveyGap = 30 * time.Second
	// While the limits cannot be read, a search is repeated after silentGap if the BMC gave no answer, and otherwise after refusedGap.
	silentGap, refusedGap = 2 * time.Second, 10 * time.Second
	// Otherwise the gap doubles up to longestSearchGap, for as long as searches find nothing new.
	longestSearchGap = 4 * time.Minute
)

// errand is a search or a survey.
type errand struct {
	due     clock.Time
	running bool
}

// scout is the part of a driver that searches and surveys.
type scout struct {
	search, survey errand
	searched       clock.Time // when the last search began
	searchGap      time.Duration
	results        chan func() // for the driver to run
}

// sendScouts starts the errands that are due.
func (d *driver) sendScouts(ctx context.Context) {
	if d.start(&d.search) {
		d.searched = now()
		go func() {
			s, err := find(ctx, d.client, d.Target)
			d.results <- func() { d.takeSearch(ctx, s, err) }
		}()
	}
	if s := d.shape; s != nil && d.start(&d.survey) {
		go func() {
			seen, err := s.Survey(ctx)
			d.results <- func() { d.takeSurvey(seen, err) }
		}()
	}
}

func (*scout) start(e *errand) bool {
	due := !e.running && now() >= e.due
	if due {
		*e = errand{due: clock.Never, running: true}
	}
	return due
}

// doubtShape asks for a new search.
func (d *driver) doubtShape() {
	gap := d.searchGap
	if d.view == nil {
		gap = min(gap, refusedGap)
	}
	d.search.due = min(d.search.due, d.searched.Add(gap))
}

// dropShape is doubtShape for a node that has been off or out of reach, and so may have been rebuilt.
func (d *driver) dropShape() { d.search.due, d.searchGap = 0, 0 }

func (d *driver) takeSearch(ctx context.Context, found *shape, err error) {
	d.search.running, d.searchGap = false, min(max(2*d.searchGap, silentGap), longestSearchGap)
	switch {
	case err != nil && d.shape == nil:
		d.hear(err)
		d.search.due = now().Add(map[bool]time.Duration{true: silentGap, false: refusedGap}[errors.Is(err, bmc.ErrSilent)])
		return
	case err != nil:
		d.doubtShape()
		return
	case found.Off && d.shape != nil && found.IsSystemOf(d.shape.Node): // it lists no more than it did while the node was on
		d.setOff(true)
		return
	}
	expected := d.Sheet.Max
	if d.shape != nil {
		expected = max(expected, d.shape.Max)
	}
	if len(d.Limits) == 0 {
		found.allowForUnlisted(expected)
	}
	if d.shape == nil || !found.isLike(d.shape) {
		d.reshape(ctx, found)
	}
	var missing error
	if found.unlisted > 0 && !d.off {
		missing = fmt.Errorf("the limits that the BMC lists cover %v less than the node's max; if it has no other parts, give it a type with a lower max, and restart the agent", found.unlisted)
	}
	if d.tell(&d.listing, missing); !d.off && (found.unlisted > 0 || found.Max < expected) { // it may still be booting
		d.doubtShape()
	}
}

// reshape forgets all that was read or tried under another shape.
func (d *driver) reshape(ctx context.Context, s *shape) {
	d.shape, d.searchGap, d.retry, d.keptOriginals = s, silentGap, retry{}, false
	d.setOff(s.Off)
	d.survey.due = 0
	d.look(ctx)
}

func (d *driver) takeSurvey(seen bmc.Survey, err error) {
	d.survey = errand{due: now().Add(surveyGap/2 + rand.N(surveyGap/2))}
	if seen.Note(); err == nil {
		d.setOff(seen.Off)
	} else if bmc.IsMissing(err) {
		d.doubtShape()
	}
	if d.off {
		d.survey.due = now().Add(d.Sheet.Sample / 2)
	}
}

func (d *driver) setOff(off bool) {
	if off == d.off {
		return
	}
	d.off, d.retry = off, retry{}
	d.remote.rack.notices.add(d.Name, map[bool]string{true: "nodes are off", false: "nodes are on again"}[off], nil)
	if off {
		d.survey.due = min(d.survey.due, now().Add(d.Sheet.Sample/2))
	} else {
		d.view, d.sampleDue = nil, 0 // What was read while it was off shows nothing.
		d.dropShape()
	}
}
