package rootd

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

var errUnsaved = errors.New("the records of jobs that have just ended are still being saved; try again in a moment")

func (s *Server) keepRecords() {
	s.work.Go(func() { s.jobs.Run(s.ctx) })
	s.work.Go(s.offerInheritances)
}

// AwaitBook holds up a notice while the book is far behind the log. See bookkeeping.Desk.Admit.
func (s *Server) AwaitBook(ctx context.Context, r *state.Request) { s.desk.Admit(ctx, r.HasDates()) }

// readBook calls prepare on the loop, and what that returns at the book's desk. It waits for both.
func (s *Server) readBook(ctx context.Context, prepare func(*root.Root) func(*billing.Book)) error {
	done := make(chan struct{})
	err := s.Do(ctx, func(_ clock.Time, r *root.Root) {
		read := prepare(r)
		r.State().WithBook(func(book *billing.Book) {
			read(book)
			close(done)
		})
	})
	if err == nil {
		<-done
	}
	return err
}

// inBook is readBook for a caller that needs only the book.
func (s *Server) inBook(ctx context.Context, read func(*billing.Book)) error {
	return s.readBook(ctx, func(*root.Root) func(*billing.Book) { return read })
}

// AwaitSaved waits for the records of jobs that have only just ended, so that a reader finds every job whose end was
// confirmed before it asked. That takes about a second, and no time if none has. An empty id is any job's.
func (s *Server) AwaitSaved(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, billing.Patience+2*time.Second, errUnsaved)
	defer cancel()
	var asked int64
	for saving := true; ; time.Sleep(billing.Tick / 5) {
		err := s.inBook(ctx, func(book *billing.Book) {
			asked = cmp.Or(asked, book.Now)
			saving = book.Saving(id, asked)
		})
		if err == nil && !saving {
			return nil
		}
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
	}
}

// AwaitRecords returns nil once this root's archive has the record of every job that has ended in its state.
func (s *Server) AwaitRecords(ctx context.Context) error {
	if err := s.AwaitSaved(ctx, ""); err != nil {
		return err
	}
	return s.jobs.AwaitWhole(ctx)
}

// JobRuns returns a job's last runs, the newest first: one user's, or with "" anybody's. Only a running job is answered for while the archive lacks records.
func (s *Server) JobRuns(ctx context.Context, id, user string) (runs []billing.Record, _ error) {
	_ = s.AwaitSaved(ctx, id) // the book can describe a run that has no record yet
	err := s.readBook(ctx, func(r *root.Root) func(*billing.Book) {
		if j := r.State().Job(id); j != nil && r.State().Format() < state.Format4 {
			runs = s.jobs.FormerRun(j.Label().Key)
		}
		now := r.BillClock().Now
		return func(book *billing.Book) { runs = append(runs, book.Unsaved(id, now)...) }
	})
	if err != nil {
		return nil, err
	}
	runs = slices.DeleteFunc(runs, func(r billing.Record) bool { return user != "" && r.Owner.User != user })
	running := slices.ContainsFunc(runs, func(r billing.Record) bool { return r.Ended == 0 })
	if running {
		_ = s.jobs.Save(false) // it logs its errors
	} else if err := s.jobs.AwaitWhole(ctx); err != nil {
		return nil, err
	}
	saved, err := s.jobs.RunsOfUser(id, user)
	if err != nil && !running {
		return nil, err
	}
	return newestRuns(append(runs, saved...)), nil
}

// Unsaved describes the jobs that run, and those that have changed since their last records.
type Unsaved struct {
	Runs       []billing.Record
	LastRecord uint64 // no record up to this one shows them as they are
}

// UnsavedRuns is called on the loop. The function that it returns waits for the book, and may be called anywhere.
func (s *Server) UnsavedRuns(r *root.Root) func() Unsaved {
	var former []billing.Record
	if r.State().Format() < state.Format4 {
		for j := range r.State().Jobs() {
			former = append(former, s.jobs.FormerRun(j.Label().Key)...)
		}
	}
	now := r.BillClock().Now
	return state.ReadBook(r.State(), func(book *billing.Book) Unsaved {
		return Unsaved{append(book.AllUnsaved(now), former...), book.LastRecord}
	})
}

// newestRuns keeps the first record of each run. It leaves out runs that turned out to have had no time, if there are others.
func newestRuns(runs []billing.Record) []billing.Record {
	slices.SortStableFunc(runs, func(a, b billing.Record) int { return cmp.Compare(b.Started, a.Started) })
	runs = slices.CompactFunc(runs, func(a, b billing.Record) bool { return a.Key == b.Key })
	if timed := slices.DeleteFunc(slices.Clone(runs), func(r billing.Record) bool { return r.Ended != 0 && r.Sums.Had+r.Sums.Gap == 0 }); len(timed) > 0 {
		runs = timed
	}
	return runs[:min(len(runs), joblog.MaxRuns)]
}

// JobIDs returns up to most of the ids that begin with a prefix, of jobs that run or have a record. The shortest come first.
func (s *Server) JobIDs(ctx context.Context, prefix string, most int) []string {
	ids := s.jobs.IDsWithPrefix(prefix, most)
	_ = s.inBook(ctx, func(book *billing.Book) {
		for id := range book.IDs {
			if strings.HasPrefix(id, prefix) {
				ids = append(ids, id)
			}
		}
	})
	slices.SortFunc(ids, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	ids = slices.Compact(ids)
	return ids[:min(len(ids), most)]
}

// offerInheritances hands on what the roots' files have of running jobs, whenever this root leads and the book takes that.
func (s *Server) offerInheritances() {
	const restPerWork = 20 // days of records take seconds to read
	var nextYield time.Time
	var taken takenProofs
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(500 * time.Millisecond):
		}
		var wanted, awaited bool // they stay false if the root stops
		_ = s.readBook(s.ctx, func(r *root.Root) func(*billing.Book) {
			leads := r.Leading()
			return func(book *billing.Book) { wanted, awaited = leads && book.Inheriting(), book.AwaitsFiles }
		})
		if wanted {
			all := s.jobs.Inheritances()
			_ = s.inBook(s.ctx, func(book *billing.Book) { all = book.Lacked(all) }) // so that the loop looks up few nodes
			_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) { r.Inherit(all) })
			s.offerUnrecordedTime()
		}
		awaited = awaited && s.jobs.Whole() == nil // dates wait for a pass that finds no news
		if began := time.Now(); wanted && (awaited || began.After(nextYield)) {
			s.offerKeptRecords()
			s.offerProofs(&taken)
			s.offerReadings()
			nextYield = time.Now().Add(restPerWork * time.Since(began))
		}
	}
}

// offerUnrecordedTime hands on the periods that no root has, once the others have been asked for them.
func (s *Server) offerUnrecordedTime() {
	ctx, cancel := context.WithTimeout(s.ctx, billing.Tick)
	defer cancel()
	if s.jobs.AwaitWhole(ctx) != nil {
		return
	}
	extent, _ := s.jobs.Extent() // it is tried again
	_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) {
		for _, lost := range extent.Lost {
			r.Unrecorded(lost.From, lost.Until)
		}
	})
}

// offerKeptRecords hands on the records that a recovery has lost from the log, a few at a time so that no lease waits.
func (s *Server) offerKeptRecords() {
	var since int64
	if _ = s.inBook(s.ctx, func(book *billing.Book) { since = book.LostSince() }); since == 0 {
		return
	}
	lacking := s.jobs.Whole()
	kept, err := s.jobs.FromEarlierEpochs(since) // it is tried again
	for few := range slices.Chunk(kept, 20) {
		_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) { r.Yield(few) })
	}
	if lacking == nil && err == nil {
		_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) { r.UnrecordedAfter(kept) })
	}
}
