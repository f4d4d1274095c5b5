package apiserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/state"
)

// recording puts the draw of each second into the log.
type recording struct {
	mu       sync.Mutex
	term     uint64
	recorder drawlog.Recorder
	next     int64 // the number of the second that comes next; only the sampling uses it
	last     draws.Second
	unsaved  []comingSecond // those that the recorder has
	saved    chan struct{}  // is closed once the last entry has been applied
}

// recordDraw notes the present terms, and records and counts the seconds that are ready.
func (s *server) recordDraw(ctx context.Context, summary *summary) {
	var circuits map[string]draws.Circuit
	if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { circuits = s.root.Draws().Circuits(r.State()) }); err != nil {
		return
	}
	rec := &s.recording
	rec.mu.Lock()
	if rec.term != summary.term { // another root may have led in between
		rec.term, rec.recorder, rec.next, rec.last, rec.unsaved = summary.term, drawlog.Recorder{}, 0, draws.Second{}, nil
	}
	rec.recorder.Note(summary.DrawTerms(circuits))
	rec.mu.Unlock()
	if rec.next == 0 {
		rec.next = s.nextSecond(ctx)
	}
	s.addSeconds(ctx, summary)
	s.saveDraw(ctx)
}

// nextSecond returns the first that the log lacks, or 0. A new leader's loop must not wait for the book.
func (s *server) nextSecond(ctx context.Context) int64 {
	read, err := afterBarrier(ctx, s, func(r *root.Root) func() int64 {
		return state.ReadBook(r.State(), func(book *billing.Book) int64 { return book.Draw.Next })
	})
	if err != nil {
		return 0
	}
	return read()
}

// lastSecond returns the newest second that this root has recorded in a term, or an empty one.
func (r *recording) lastSecond(term uint64) draws.Second {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.term != term {
		return draws.Second{}
	}
	return r.last
}

// addSeconds records each second that all enclaves have told of, or that has waited too long for them.
func (s *server) addSeconds(ctx context.Context, summary *summary) {
	rec, heard := &s.recording, s.root.Draws()
	var resumed, now int64
	var seconds []draws.Second
	_ = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { // if this root no longer leads, the next one records them
		saved := r.State()
		if now = r.BillClock().Now; now == 0 {
			return
		}
		resumed = 1000 * saved.Resumed()
		seconds, rec.next = heard.Ready(saved, now, rec.next)
	})
	limitsSince := func(date int64) []drawlog.Limit {
		limits := summary.LimitsSince(date)
		for i := range limits {
			limits[i].From = max(limits[i].From, resumed)
		}
		return slices.DeleteFunc(limits, func(l drawlog.Limit) bool { return l.From >= l.Until })
	}
	for _, second := range seconds {
		rec.mu.Lock()
		rec.last = second
		rec.unsaved = append(rec.unsaved, secondOf(second, summary.EnclaveTotals(), time.Duration(now-1000*second.Number)*time.Millisecond))
		second.Sums = maps.Clone(second.Sums) // the recorder changes them
		sum := rec.recorder.Add(second.Second, limitsSince)
		rec.mu.Unlock()
		_ = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { r.TellSite(second.From, sum, second.Unbounded) })
	}
}

// saveDraw proposes an entry if there are new seconds. It returns a channel that is closed once all entries so far have been applied, or nil if there was none.
func (s *server) saveDraw(ctx context.Context) <-chan struct{} {
	rec := &s.recording
	_ = s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { // if this root no longer leads, the next one records that time
		rec.mu.Lock()
		defer rec.mu.Unlock()
		if entry := rec.recorder.Take(); entry != nil {
			saved, seconds := make(chan struct{}), rec.unsaved
			rec.saved, rec.unsaved = saved, nil
			r.RecordDraw(entry, func(applied bool) {
				if close(saved); applied {
					s.energy.add(seconds)
				}
			})
		}
	})
	rec.mu.Lock()
	defer rec.mu.Unlock()
	return rec.saved
}

// drawRecord is a copy of the state's part of the draw's past.
type drawRecord struct {
	pages      []drawlog.Page
	ceilings   []drawlog.Stretch
	tallies    []drawlog.Tally
	knownSince int64
	end        int64 // the date up to which it is complete
	upgraded   bool  // the cluster is older than the record
}

// readDraw has the newest seconds saved first.
func (s *server) readDraw(ctx context.Context) (drawRecord, error) {
	if saved := s.saveDraw(ctx); saved != nil {
		select {
		case <-saved:
		case <-time.After(time.Second): // the disks have stalled, so the last seconds will show as unmeasured
		}
	}
	read, err := afterBarrier(ctx, s, func(r *root.Root) func() drawRecord {
		saved, now := r.State(), s.root.Now().UnixMilli()
		due, predates := now-draws.Lag(saved)-2*samplePeriod.Milliseconds(), predatesRecord(saved)
		return state.ReadBook(saved, func(book *billing.Book) drawRecord {
			return drawRecord{
				pages: book.Draw.Pages(), ceilings: slices.Clone(book.Draw.Ceilings), tallies: slices.Clone(book.Draw.Tallies), knownSince: book.Draw.KnownSince,
				end: min(max(book.Draw.Until, due), now), upgraded: predates,
			}
		})
	})
	if err != nil {
		return drawRecord{}, err
	}
	return read(), nil
}

// predatesRecord reports whether a cluster may have run jobs before its draw was recorded. A new one
// has format 3 too, for the moments until its leader has heard every root.
func predatesRecord(s *state.State) bool {
	const founding = 30 * time.Second
	switched := time.UnixMilli(s.BookClock().DateOf(s.Converted()))
	return s.Format() < state.Format4 || s.Converted() != 0 && (len(s.Gaps) > 0 || switched.Sub(time.Unix(int64(s.Epoch), 0)) > founding)
}

func (s *server) power(ctx context.Context, in *api.PowerQuery) (a *answer[api.PowerReport], _ error) {
	steps, err := overview.PlanSteps(in, s.root.Now())
	if err != nil {
		return nil, problemf(api.CodeInvalid, "%v", err)
	}
	record, err := s.readDraw(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.root.Jobs().AwaitWhole(ctx); err != nil {
		return nil, unreadable(err)
	}
	err = s.inTurn(ctx, func() error {
		oldest, err := s.root.Jobs().SumDraw(steps, record.pages)
		if err != nil {
			return unreadable(err)
		}
		steps.AddCeilings(record.ceilings)
		report := overview.DescribePower(*in, steps, oldest, record.end)
		callerOf(ctx).seen.AddMeterToPower(&report)
		a = encode(report).ready()
		return nil
	})
	return a, err
}

// addMachine gives a report of usage the machine's energy, unless jobs were recorded in its days before the draw was.
func (s *server) addMachine(report *api.UsageReport, record drawRecord, from, until time.Time) error {
	steps := drawlog.NewSteps(from.UnixMilli(), until.UnixMilli())
	oldest, err := s.root.Jobs().SumDraw(steps, record.pages)
	if !record.upgraded || oldest <= from.UnixMilli() {
		overview.AddMachine(report, steps.Spans[0], min(until.UnixMilli(), record.end)-max(from.UnixMilli(), oldest))
	}
	return err
}

func (s *server) limitPeriods(ctx context.Context, in *api.LimitQuery) (a *answer[api.LimitReport], _ error) {
	summary, err := s.summary(ctx)
	if err != nil {
		return nil, err
	}
	record, err := s.readDraw(ctx)
	if err != nil {
		return nil, err
	}
	caller, actor := callerOf(ctx), ""
	if caller.Role == api.RoleGrid {
		actor = caller.Name
	}
	err = s.inTurn(ctx, func() error {
		report := caller.seen.DescribeLimitPeriods(*in, actor, record.tallies, record.knownSince, record.end, s.root.Now().UnixMilli())
		report.OwnOnly, report.TolerancePct = actor != "", summary.TolerancePct()
		if in.Name != "" && len(report.Periods) == 0 {
			if report.OwnOnly {
				return problemf(api.CodeNotFound, "this token sees only its own limits, and none of those is named %q", in.Name)
			}
			return problemf(api.CodeNotFound, "no limit named %q has been in effect or is to come; `wattlease limit show` lists those that have", in.Name)
		}
		a = encode(report).ready()
		return nil
	})
	return a, err
}
