package rootd

import (
	"slices"
	"sync"

	"wattlease/internal/base/clock"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
	"wattlease/internal/root/feedlog"
	"wattlease/internal/root/state"
)

// takenProofs has a takenProof for each proof that this root has put back into the log.
type takenProofs struct{ sync.Map }

type takenProof struct {
	epoch uint64
	tally drawlog.Tally
}

// offerProofs hands on the limits' proofs that a recovery may have lost from the log, a few at a time so that no lease waits.
func (s *Server) offerProofs(taken *takenProofs) {
	var since int64
	var epoch uint64
	var tallies []drawlog.Tally
	_ = s.readBook(s.ctx, func(r *root.Root) func(*billing.Book) { // since stays 0 if the root stops
		epoch = r.State().Epoch
		return func(book *billing.Book) { since, tallies = book.LostSince(), slices.Clone(book.Draw.Tallies) }
	})
	if since == 0 {
		return
	}
	logged := make(map[drawlog.Tally]bool, len(tallies))
	for _, t := range tallies {
		logged[t] = t.Until < since // a later one's spell may have changed
	}
	proofs, _ := s.jobs.Proofs() // it is tried again
	proofs = slices.DeleteFunc(proofs, func(p state.LimitProof) bool {
		_, done := taken.Load(takenProof{epoch, p.Tally})
		return done || logged[p.Tally] || p.Epoch == epoch
	})
	for few := range slices.Chunk(proofs, 20) {
		_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) {
			r.PutBack(few, func() {
				for _, p := range few {
					taken.Store(takenProof{epoch, p.Tally}, true)
				}
			})
		})
	}
}

// offerReadings hands on the meter's readings that a recovery has lost from the log. One entry has a few days of them, and the next call goes on.
func (s *Server) offerReadings() {
	const most = 1000
	var log feedlog.Log
	if s.Do(s.ctx, func(_ clock.Time, r *root.Root) { log = r.State().FeedLog }) != nil {
		return
	}
	copies, _ := s.jobs.Readings() // it is tried again
	for _, c := range copies {
		if lost := log.Lacks(c); !lost.IsEmpty() {
			lost.Minutes, lost.Quarters = lost.Minutes[max(len(lost.Minutes)-most, 0):], lost.Quarters[max(len(lost.Quarters)-most, 0):]
			_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) { r.PutBackReadings(lost) })
			return
		}
	}
}
