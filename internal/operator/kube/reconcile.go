package kube

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

const (
	listEvery = 30 * time.Second

	// dateEvery is also the most that a pod's bill can lose from before an outage in which it is deleted, if it cannot be recalled.
	dateEvery = 5 * time.Second

	// A bookmark is the time, by the roots' clocks, up to which they have been told everything, and perhaps a version for recall.
	bookmarkFormat = "kubernetes %d %s"
)

// keepRight repairs what notices have missed. A list puts right which jobs run now, and dates put right their past.
func (t *teller) keepRight(ctx context.Context, listed func([]api.Job)) {
	var lastList time.Time
	round := func() error {
		asked := time.Now()
		theirs, err := t.roots.Accounting(ctx)
		if err != nil {
			return err
		}
		offset := scheduler.ClockOffset(asked, theirs.Now, time.Now())
		isBehind := t.bookmark == "" || theirs.Bookmark != t.bookmark // after a takeover, or a restore of the roots
		if isBehind {
			if err := t.catchUp(ctx, theirs, offset); err != nil {
				return err
			}
		} else {
			t.recalledFrom = ""
			clear(t.floors)
		}
		if isBehind || time.Since(lastList) >= listEvery {
			known, err := t.list(ctx, lastList, isBehind)
			if err != nil {
				return err
			}
			lastList = asked
			listed(known)
		}
		return t.date(ctx, offset)
	}
	for {
		pause := dateEvery
		if err := round(); err != nil && ctx.Err() == nil {
			t.complaints.Do(func() { t.log.Warn("the jobs were not reconciled; still trying", "cause", err) })
			pause = 2 * retryAfter
		}
		if t.tidy(); !sleep(ctx, pause) {
			return
		}
	}
}

// list makes the roots' jobs those that run. It takes the time of the last list, and whether the roots may have missed notices. It returns the jobs that they had before.
func (t *teller) list(ctx context.Context, last time.Time, isBehind bool) ([]api.Job, error) {
	before, err := t.roots.Jobs(ctx) // first, so that a notice that is sent meanwhile wins over the list
	if err != nil {
		return nil, err
	}
	// The roots refuse a list that has none of their nodes, as it may be another cluster's. Here such pods are usual.
	list := api.ReconcileJobs{Jobs: []api.JobNotice{}, AsOf: before.Revision, Elsewhere: true}
	unlisted := make(map[string]*api.Job, len(before.Jobs))
	for i, j := range before.Jobs {
		unlisted[j.ID], list.Elsewhere = &before.Jobs[i], list.Elsewhere && isJobID(j.ID)
	}
	var moved, outdated []string
	missing := map[string]string{} // their nodes, by id
	for _, id := range t.running() {
		notice, runs := t.notice(id)
		if !runs {
			continue
		}
		old := unlisted[id]
		if old == nil || isBehind {
			outdated = append(outdated, id)
		}
		switch {
		case old == nil:
			missing[id] = notice.Nodes
		case old.Members != notice.Nodes && !overlap(old.Members, notice.Nodes):
			// A list would put its time since the last list in doubt, and only part of that can be dated. A notice does not.
			notice.Nodes, notice.Shares, moved = old.Members, nil, append(moved, id)
		case old.Name == notice.Name && old.JobOwner == notice.JobOwner: // so that these are not in the log each time
			notice.Name, notice.JobOwner = "", api.JobOwner{}
		}
		list.Jobs = append(list.Jobs, notice)
		delete(unlisted, id)
	}
	for id := range unlisted {
		if end := t.endOf(id); !end.Before(t.floor) { // before then, a pod that it never saw may have been the last
			list.Ended = append(list.Ended, api.EndedJob{ID: id, AgoMS: scheduler.MillisecondsSince(end, time.Now(), keepStints)})
		}
	}
	saved, err := t.roots.ReconcileJobs(ctx, list)
	for _, id := range moved {
		t.note(id, time.Now())
	}
	switch {
	case hasCode(err, api.CodeInvalid) || hasCode(err, api.CodeRefused): // as when it is too long
		t.log.Warn("the list of jobs was refused, so each job that the roots may have wrong gets a notice", "jobs", len(list.Jobs), "cause", err)
		for _, id := range slices.AppendSeq(outdated, maps.Keys(unlisted)) {
			if isJobID(id) {
				t.note(id, time.Now())
			}
		}
	case err != nil:
		return nil, err
	case t.bookmark == "" || saved.Unregistered != t.unregistered:
		t.log.Info("the jobs are reconciled", "jobs", len(list.Jobs)-saved.Ignored, "jobs_elsewhere", saved.Ignored, "nodes_elsewhere", scheduler.Shorten(saved.Unregistered, scheduler.MaxName))
		t.unregistered = saved.Unregistered
		t.setElsewhere(saved.Unregistered)
		t.noteOtherRanges(list.Jobs)
	}
	if !last.IsZero() { // or every job is dated anyway
		t.dateMissing(missing, last)
	}
	return before.Jobs, nil
}

// noteOtherRanges follows news of which nodes are elsewhere. A job's maximum does not yield to its neighbours there.
func (t *teller) noteOtherRanges(listed []api.JobNotice) {
	for _, old := range listed {
		if notice, runs := t.notice(old.ID); runs && notice.JobRange != old.JobRange {
			t.note(old.ID, time.Now())
		}
	}
}

// dateMissing is for running jobs that the roots have lost since the last list, as when someone ends one by hand. Those on other nodes are always missing.
func (t *teller) dateMissing(missing map[string]string, since time.Time) {
	t.marks.Lock()
	defer t.marks.Unlock()
	for id, nodes := range missing {
		if !t.lacks(nodes) {
			mark(t.undated, id, since)
		}
	}
}

func overlap(list, other string) bool {
	matcher, err := hostlist.NewMatcher(list)
	return err == nil && matcher.Meets(other)
}

// catchUp has every job dated from a bookmark on. With none, bills begin when this teller first asked.
func (t *teller) catchUp(ctx context.Context, theirs api.Accounting, offset time.Duration) error {
	bookmark := theirs.Bookmark
	var ms int64
	var version string
	if read, _ := fmt.Sscanf(bookmark, bookmarkFormat, &ms, &version); read == 0 {
		t.floor = cmp.Or(t.floor, time.Now())
		return nil
	}
	told := earlier(time.UnixMilli(ms).Add(-offset), time.Now())
	since, _ := t.known()
	t.floor, t.version, t.coming = earlier(told, since), version, versionAt{version: version}
	if told.Before(since) && t.recalledFrom != bookmark { // a second time, the list would have replaced the jobs that show what has vanished
		if err := t.recall(ctx, t.server, versionAt{version, told}, t.firstListed()); err != nil && ctx.Err() == nil {
			t.log.Warn(notRecalled, "from", told, "until", since, "cause", err)
			outage := api.Period{From: told, Until: since}
			if err := t.doubtVanished(ctx, outage, offset); err != nil {
				return err
			}
			// After a restore, an earlier connector has seen those pods, and the roots' files have them. Roots of 0.6.0 do not say.
			if !theirs.Began.IsZero() && theirs.Began.UnixMilli() <= ms {
				t.doubtUnseen(ctx, t.server, outage, t.log)
			}
		}
	}
	t.recalledFrom = bookmark
	active := t.activeSince(told)
	t.marks.Lock()
	defer t.marks.Unlock()
	for _, id := range active {
		mark(t.undated, id, told)
	}
	return nil
}

// date sends the runs of the jobs whose notices came late, and a bookmark. offset is by how much the roots' clocks are ahead.
func (t *teller) date(ctx context.Context, offset time.Duration) error {
	now := time.Now()
	told, due := t.takeUndated(now)
	period := api.Period{From: now, Until: now}
	for first := range maps.Values(due) {
		period.From = earlier(period.From, first.Add(-2*shortestStep))
	}
	_, forgotten := t.known()
	period.From = earlier(later(period.From, later(t.floor, forgotten)), now)
	shift := func(date time.Time) time.Time {
		if date.IsZero() {
			return date
		}
		return date.Add(offset).UTC()
	}
	version, seen := t.version, t.coming.at.Before(told)
	if seen {
		version = t.coming.version
	}
	bookmark := strings.TrimSpace(fmt.Sprintf(bookmarkFormat, shift(later(told, earlier(t.floor, now))).UnixMilli(), version))
	var ended []string
	send := func(withUnsure bool) error {
		var runs []api.DatedRun
		runs, ended = t.runsOf(slices.Sorted(maps.Keys(due)), period, withUnsure)
		for i := range runs {
			runs[i].Started, runs[i].Ended = shift(runs[i].Started), shift(runs[i].Ended)
		}
		return scheduler.SendRuns(ctx, t.roots, runs, api.Period{From: shift(period.From), Until: shift(now)}, bookmark)
	}
	err := send(true)
	if hasCode(err, api.CodeInvalid) || hasCode(err, api.CodeRefused) {
		err = send(false)
	}
	for _, id := range ended {
		if _, runs := t.notice(id); runs { // it has started again meanwhile, and those dates may have ended it
			t.note(id, now)
		}
	}
	if err != nil {
		t.marks.Lock()
		defer t.marks.Unlock()
		for id, first := range due {
			mark(t.undated, id, first)
		}
		return fmt.Errorf("some runs are not dated yet: %w", err)
	}
	t.forgetNoticed()
	if t.bookmark, t.version = bookmark, version; seen {
		t.coming = t.lastVersion()
	}
	return nil
}

// runsOf returns all that some jobs had in a period, and the ids of those that had ended by its end.
func (t *teller) runsOf(ids []string, all api.Period, withUnsure bool) (runs []api.DatedRun, ended []string) {
	for _, id := range ids {
		period := api.Period{From: later(all.From, t.floors[id]), Until: all.Until}
		own := t.runs(id, period, withUnsure)
		if len(own) == 0 {
			continue
		}
		// This says that it had nothing else in the period, whatever the roots believe.
		runs = append(runs, scheduler.StartOf(api.DatedRun{JobNotice: own[0].JobNotice, Started: period.From}, period.From))
		for _, run := range own {
			if !runs[len(runs)-1].Ended.Equal(run.Started) { // or the roots would keep the nodes that they have for that time
				runs = append(runs, scheduler.StartOf(run, run.Started))
			}
			runs = append(runs, run)
		}
		if !own[len(own)-1].Ended.IsZero() {
			ended = append(ended, id)
		}
	}
	return runs, ended
}

// takeUndated also returns the time up to which the roots will know all, once they have those jobs' dates.
func (t *teller) takeUndated(now time.Time) (told time.Time, due map[string]time.Time) {
	told = earlier(now, t.lastHeard())
	t.marks.Lock()
	defer t.marks.Unlock()
	for _, waiting := range []map[string]time.Time{t.untold, t.telling} {
		for _, first := range waiting {
			told = earlier(told, first)
		}
	}
	due, t.undated = t.undated, map[string]time.Time{}
	return told, due
}
