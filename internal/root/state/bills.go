package state

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// This file tells the book what each entry has done, as bookkeeping.Facts. All dates here are Unix milliseconds.

func (s *State) rules() bookkeeping.Rules {
	return bookkeeping.Rules{Format5: s.Format() >= Format5, Format6: s.Format() >= Format6, Format7: s.Format() >= Format7}
}

// keepBook comes at the end of each entry. It waits for the book only if that may change the jobs, or needs all of them.
func (s *State) keepBook(fault bookkeeping.Fault, c *Command) {
	f, epoch := new(s.facts), cmp.Or(s.formerEpoch, s.Epoch)
	if s.facts, s.formerEpoch = (bookkeeping.Facts{}), 0; s.Format() < Format4 {
		return
	}
	f.Rules, f.Clock, f.At, f.LastNode, f.Counts = s.rules(), c.Clock, s.jobChanges.At, s.head.lastNode, c.Bills
	if c.Genesis != nil && c.Clock.Now == 0 {
		f.Created = int64(c.Genesis.Epoch) * 1000
	}
	clock := s.head.After(c.Clock, f.At)
	waits := !s.head.opened || c.Genesis != nil || s.recoversNow() || f.Corrections != nil && !f.Format7 || s.monthEndsBy(clock)
	if !waits && fault.Survives(func() { s.describeEntry(f, c.Request) }) {
		s.head.Clock, s.head.inDoubt = clock, s.head.inDoubt && f.Listed == nil
		s.WithBook(func(book *billing.Book) { fault.Take(book, f) })
		return
	}
	book := s.Book()
	if !fault.Survives(func() { s.keepBookNow(f, c, epoch) }) {
		var running []bookkeeping.JobChange
		for _, j := range s.jobsByName() {
			fault.Survives(func() { running = append(running, s.placementOf(j)) })
		}
		fault.Restart(book, running, f.At)
	}
	book.LastNode = s.head.lastNode
	s.head = headOf(book)
}

// keepBookNow takes the epoch from before any recovery in this entry.
func (s *State) keepBookNow(f *bookkeeping.Facts, c *Command, epoch uint64) {
	book, kept := s.book, s.book.Now
	bookkeeping.Begin(book, f)
	if book.LastRecord == 0 {
		s.openBook(epoch, c.Genesis == nil || s.JobCount() > 0 || slices.ContainsFunc(s.ordered, func(n *Node) bool { return n.Number == 0 }))
		kept = s.Reconciled.At
	}
	if s.recoversNow() {
		s.renewTags()
		book.Recover(s.Epoch, kept, max(s.Runs.LastList.At, s.Reconciled.At))
	}
	s.describeEntry(f, c.Request)
	bookkeeping.FollowJobs(book, f)
	s.cutRunsAtMonthsEnd()
	bookkeeping.Finish(book, f)
}

// renewTags comes before a recovery. A run that only a file had may have gone on under a new tag, by which its nodes must vouch for it this time.
func (s *State) renewTags() {
	for j := range s.Jobs() {
		if run := s.book.Find(j.Label().Key); s.Format() >= Format5 && run != nil && !run.InDoubt() {
			run.Tag = wire.JobTag(j.Key())
		}
	}
}

func (s *State) openBook(epoch uint64, converted bool) {
	if converted {
		s.numberAllNodes()
	}
	for _, j := range s.jobsByName() {
		new(s.placementOf(j)).Follow(s.book, s.jobChanges.At)
	}
	s.book.Open(epoch, converted)
}

func (s *State) jobsByName() []*Job {
	return slices.SortedFunc(s.Jobs(), func(a, b *Job) int { return cmp.Compare(a.Name, b.Name) })
}

// describeEntry fills in what the entry has done to the jobs, and what holds them back. The request may be nil.
func (s *State) describeEntry(f *bookkeeping.Facts, r *Request) {
	f.Jobs, f.Limit = s.describeJobs(r), s.BindingLimit()
	if f.Format6 {
		f.Causes = s.lastingCauses()
	}
	switch {
	case r == nil:
	case r.Kind == StartJob:
		if j := s.jobs[r.Name]; j != nil && j.Started == s.Revision { // or it was refused
			f.Confirmed = new(j.Label().Key)
		}
	case r.Kind.EndsJob():
		f.Notice = &bookkeeping.EndNotice{ID: r.Name, Taken: s.jobChanges.Noticed}
	case s.jobChanges.Listed:
		f.Listed = &bookkeeping.Listed{Running: slices.Clip(r.Notes.Abridged.Kept), Ended: r.Notes.Ended, Ran: r.Notes.Ran}
		for _, line := range r.Running() {
			f.Listed.Running = append(f.Listed.Running, line.Name)
		}
	}
}

func (s *State) describeJobs(r *Request) []bookkeeping.JobChange {
	changes, described := &s.jobChanges, make([]bookkeeping.JobChange, 0, len(s.jobChanges.Jobs))
	// Their order may differ between a replica that started from a snapshot and one that did not.
	for _, j := range slices.SortedFunc(slices.Values(changes.Jobs), func(a, b *Job) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.At, b.At)) }) {
		switch present := s.jobs[j.Name]; {
		case present == j:
			described = append(described, s.placementOf(j))
		case present == nil || present.At != j.At:
			described = append(described, s.endOf(j, r))
		}
	}
	return described
}

func (s *State) endOf(j *Job, r *Request) bookkeeping.JobChange {
	changes := &s.jobChanges
	end := bookkeeping.JobChange{Ended: true, Evidence: billing.Missing, Crowded: s.jobs[j.Name] == nil && changes.Crowded[j.Name]}
	end.Key = billing.Key{ID: j.Name, Started: j.At}
	if changes.Unlisted && changes.Ends[j.Name] == 0 {
		end.Evidence = billing.Unlisted
	} else if changes.Noticed {
		end.Evidence, end.Final = s.evidenceOf(r), s.Format() >= Format5 && j.Name == r.Name && s.isScheduler(r.Actor)
	}
	return end
}

// In format 5 alone, the reason for a job's end chose its bill. The command gave these if it was told none.
const (
	Scripted = "announced by hand"       // with no terminal, as in an epilog
	Typed    = "announced at a terminal" // with one
)

// evidenceOf tells an end notice from the word that a job is over, which may come long after its end.
func (s *State) evidenceOf(end *Request) billing.Evidence {
	switch {
	case end.Kind == ClearJob:
		return billing.Cleared
	case s.Format() != Format5 || end.Reason == "" || end.Reason == Scripted:
		return billing.Noticed
	case end.Reason == Typed:
		return billing.ByHand
	}
	return billing.Cleared
}

// placementOf describes a running job.
func (s *State) placementOf(j *Job) bookkeeping.JobChange {
	p := j.Placement()
	p.Stakes = bookkeeping.StakesOf(j.Shares, s.NumbersOf)
	if order, listed := s.jobChanges.listOrder[j.Name]; listed && s.Format() >= Format7 {
		p.Order = order
	}
	placed := bookkeeping.JobChange{Placement: p, Crowded: s.jobChanges.Crowded[j.Name], Renamed: j.Started == s.Revision}
	if line := s.jobChanges.crowdedLines[j.Name]; line != "" {
		placed.Listed, placed.Within = true, s.NumbersOf(line)
	}
	return placed
}

// CircuitOfPart names the circuit of one of an enclave's parts, or returns "" if either has ended.
func (s *State) CircuitOfPart(enclave string, part uint32) string {
	if e := s.Enclave(enclave); e != nil && e.PartByID(part) != nil {
		return e.PartByID(part).Circuit.Name
	}
	return ""
}
