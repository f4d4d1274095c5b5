package apiserver

import (
	"cmp"
	"context"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root"
)

const (
	// loopWait bounds a visit to the loop, with its read barrier.
	loopWait = 3 * time.Second

	// A capture is reused for this long, unless a change was saved or enforced since.
	summaryLife = 250 * time.Millisecond
	detailLife  = time.Second

	// A detailed capture takes half as much memory as the state. It is kept this long, since it makes the next one cheaper.
	detailKept = 5 * time.Second

	// Summaries are this far apart, or this many times what the last took of the loop.
	summaryGap  = 50 * time.Millisecond
	summaryRest = 50

	// Detailed captures are this far apart, or further on a large machine.
	detailGap  = 400 * time.Millisecond
	gapPerNode = 10 * time.Microsecond

	// inspectionEnds is a pause between detailed captures after which managers may have stopped sending readings.
	inspectionEnds = 4 * time.Second

	// visitGap lets the loop do its own work between the parts of a detailed capture.
	visitGap = 2 * time.Millisecond

	// Their jobs alone are brought up to date this many times as often.
	jobsPerDetail = 16

	// A capture waits this long for the managers' first totals, or first readings.
	reportsWait  = 400 * time.Millisecond
	readingsWait = 1500 * time.Millisecond
	recheck      = 25 * time.Millisecond
)

// summary and detail are captures with the answers made from them, each encoded once.
type summary struct {
	*overview.Summary
	term      uint64
	described func() api.Status
	status    func() *answer[api.Status]
}

type detail struct {
	*overview.Detail
	interrupted bool // it lacks readings that a recent capture had, or just after an election or a takeover
	enclaves    func() *answer[[]api.Enclave]
	floors      func() *answer[[]api.Floor]
	readings    func() *answer[api.Readings]
	circuits    func() *answer[api.Circuits]
	jobs        func() *answer[api.Jobs]
}

// termStart is when this root was first seen to lead in a term.
type termStart struct {
	term uint64
	time time.Time
}

// inspection is the present run of detailed captures.
type inspection struct {
	began, last time.Time
	hurried     time.Time // when managers were last asked for readings out of turn
	complete    time.Time // of the last capture that had every enclave's readings
	nodes       int
}

func (s *server) shareCaptures() {
	s.confirmed.gap, s.confirmed.fetch = 10*time.Millisecond, func() (stamp *overview.Stamp, err error) {
		stamp, err = afterBarrier(s.root.Context(), s, captureWithTime)
		if last, _ := s.confirmed.latest(); err == nil && !cmp.Or(last, new(overview.Stamp)).Covers(*stamp) {
			s.changed.Store(new(time.Now()))
		}
		return stamp, err
	}
	s.applied.gap, s.applied.fetch = 4*time.Millisecond, func() (stamp *overview.Stamp, err error) {
		ctx, cancel := context.WithTimeout(s.root.Context(), loopWait)
		defer cancel()
		err = s.root.Do(ctx, func(_ clock.Time, r *root.Root) { stamp = captureWithTime(r) })
		return stamp, err
	}
	s.summaries.gap, s.summaries.fetch = summaryGap, s.captureSummary
	s.details.gap, s.details.kept, s.details.fetch = detailGap, detailKept, s.captureDetail
	s.unsaved.gap, s.unsaved.kept, s.unsaved.fetch = unsavedGap, detailKept, s.captureUnsaved
	s.rejobbed.kept, s.rejobbed.fetch = detailKept, s.captureJobs
	s.registered.gap, s.registered.fetch = 10*time.Millisecond, s.captureRegistry
}

func captureWithTime(r *root.Root) *overview.Stamp {
	stamp := overview.CaptureStamp(r.State())
	stamp.Accounts, stamp.TokenTime, stamp.OnTrust = r.Accounts(), r.TokenTime(), onTrust(r)
	return &stamp
}

// whileLeading runs f on the loop if this root leads.
func (s *server) whileLeading(ctx context.Context, f func(clock.Time, *root.Root)) error {
	ctx, cancel := context.WithTimeout(ctx, loopWait)
	defer cancel()
	leading := false
	err := s.root.Do(ctx, func(now clock.Time, r *root.Root) {
		leading = r.Leading()
		if leading {
			f(now, r)
		}
	})
	if err == nil && !leading {
		return root.ErrNotLeader
	}
	return err
}

// afterBarrier runs read on the loop once the state holds every change saved before the call.
func afterBarrier[T any](ctx context.Context, s *server, read func(*root.Root) T) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, loopWait)
	defer cancel()
	var value T
	done := make(chan error, 1)
	err := s.root.Do(ctx, func(_ clock.Time, r *root.Root) {
		r.Read(func(err error) {
			if err == nil {
				value = read(r)
			}
			done <- err
		})
	})
	if err != nil {
		return none, err
	}
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// captureSummary lets a new leader hear the managers first, or it would show a
// draw of zero.
func (s *server) captureSummary() (*summary, error) {
	if term := s.root.Replicas().Term; term != s.termStart.term {
		s.termStart = termStart{term: term}
	}
	var captured, earlier *overview.Summary
	if last, ok := s.summaries.latest(); ok {
		earlier = last.Summary
	}
	for ; ; time.Sleep(recheck) {
		err := s.whileLeading(s.root.Context(), func(now clock.Time, r *root.Root) {
			began := time.Now()
			captured = overview.CaptureSummary(now, r, earlier)
			captured.Ahead = time.Since(s.root.Now())
			s.summaries.gap = min(max(summaryGap, time.Since(began)*summaryRest), summaryLife)
		})
		if err != nil {
			return nil, err
		}
		s.termStart.time = cmp.Or(s.termStart.time, captured.Time)
		if captured.Reported() || time.Since(s.termStart.time) > reportsWait {
			break
		}
	}
	if earlier != nil {
		captured.Follow(earlier)
	}
	captured.Reconcile(s.recording.lastSecond(s.termStart.term))
	described := sync.OnceValue(func() api.Status { return captured.Status(s.surroundings()) })
	return &summary{captured, s.termStart.term, described, encodeOnce(described)}, nil
}

// awaitReadings waits only when managers have just been asked for them, so that
// one enclave that sends none cannot slow every answer.
func (s *server) awaitReadings() error {
	ctx, run := s.root.Context(), &s.inspected
	if time.Since(run.last) > inspectionEnds {
		run.began = time.Now()
	}
	since, err := s.reinspect()
	if err != nil {
		return err
	}
	for ready := false; ; time.Sleep(recheck) {
		if err := s.whileLeading(ctx, func(now clock.Time, r *root.Root) {
			ready, run.nodes = overview.Inspect(now, r, since), r.State().NodeCount()
		}); err != nil {
			return err
		}
		run.last = time.Now()
		overdue := run.last.Sub(run.began) > readingsWait && run.last.Sub(run.hurried) > reportsWait
		if ready || overdue {
			return nil
		}
	}
}

func (s *server) captureDetail() (*detail, error) {
	if err := s.awaitReadings(); err != nil {
		return nil, err
	}
	ctx, run := s.root.Context(), &s.inspected
	d := overview.NewDetail(run.nodes)
	for range run.nodes / overview.NodesPerVisit {
		time.Sleep(visitGap)
		if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { d.Prepare(r.State()) }); err != nil {
			return nil, err
		}
	}
	if err := s.whileLeading(ctx, d.Capture); err != nil {
		return nil, err
	}
	var earlier *overview.Detail
	if last, ok := s.details.latest(); ok {
		earlier = last.Detail
	}
	d.Finish(earlier)
	d.Reconcile(s.recording.lastSecond(s.root.Replicas().Term))
	s.details.gap = gapOf(d)
	if d.Complete() {
		run.complete = d.Time
	}
	interrupted := !d.Complete() && min(d.Time.Sub(run.complete), d.Settled()) < 2*lease.NodeTerm
	return &detail{d, interrupted, encodeOnce(d.Enclaves), encodeOnce(d.Floors), encodeOnce(d.Readings), encodeOnce(d.AllCircuits), encodeOnce(d.Jobs)}, nil
}

// reinspect asks for readings at once if there has been a change, so that an operator who
// looks at its effect need not wait for the next second's. It returns when it asked, or 0.
func (s *server) reinspect() (asked clock.Time, _ error) {
	changed := s.changed.Load()
	if changed == nil || changed.Before(s.inspected.hurried) {
		return 0, nil
	}
	s.inspected.hurried = time.Now()
	err := s.whileLeading(s.root.Context(), func(now clock.Time, r *root.Root) {
		asked = now
		r.Reinspect(now)
	})
	return asked, err
}

func gapOf(d *overview.Detail) time.Duration {
	return max(detailGap, time.Duration(d.Usage().Nodes)*gapPerNode)
}

// newestDetail makes a capture only if the last has been forgotten.
func (s *server) newestDetail(ctx context.Context) (*detail, error) {
	return s.details.get(ctx, func(*detail) bool { return true })
}

func (s *server) captureJobs() (*detail, error) {
	base, err := s.newestDetail(s.root.Context())
	if err != nil {
		return nil, err
	}
	var changes overview.JobChanges
	if err := s.whileLeading(s.root.Context(), func(_ clock.Time, r *root.Root) { changes = base.CaptureJobChanges(r.State()) }); err != nil {
		return nil, err
	}
	d := *base
	d.Detail = base.With(changes)
	d.jobs, s.rejobbed.gap = encodeOnce(d.Jobs), gapOf(d.Detail)/jobsPerDetail
	return &d, nil
}

func encodeOnce[T any](build func() T) func() *answer[T] {
	return sync.OnceValue(func() *answer[T] { return encode(build()) })
}
