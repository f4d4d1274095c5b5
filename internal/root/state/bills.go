package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
)

// From format 4 on, the state keeps a billing.Book. This file tells it what each entry has done to the jobs.
// All dates here are Unix milliseconds.

var billSection = section{
	store: func(s *State, img *image) { img.Bills = s.Bills.Image() },
	restore: func(s *State, img *image) error {
		s.Bills.Load(img.Bills)
		return nil
	},
}

// numberNode gives a node that becomes a member the number by which bills name it.
func (s *State) numberNode(n *Node) {
	if n.Number == 0 && s.Format() >= Format4 {
		n.Number = s.Bills.NumberNode()
	}
}

// numberAllNodes is for a state of format 3. The order of the names keeps the nodes of most jobs together.
func (s *State) numberAllNodes() {
	for _, n := range slices.SortedFunc(slices.Values(s.ordered), func(a, b *Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	}) {
		s.numberNode(n)
	}
	for _, e := range s.Enclaves {
		e.Roster = s.Revision // so that managers learn the numbers
	}
}

// keepBook comes at the end of each entry.
func (s *State) keepBook(c *Command) {
	corrections, epoch := s.corrections, cmp.Or(s.formerEpoch, s.Epoch)
	if s.corrections, s.formerEpoch = nil, 0; s.Format() < Format4 {
		return
	}
	book, kept := &s.Bills, s.Bills.Now
	book.Format5, book.Format6 = s.Format() >= Format5, s.Format() >= Format6
	book.Advance(c.Clock, s.jobChanges.At)
	if c.Genesis != nil && c.Clock.Now == 0 {
		book.Advance(c.Clock, int64(c.Genesis.Epoch)*1000)
	}
	if book.LastRecord == 0 {
		s.openBook(epoch, c.Genesis == nil || s.JobCount() > 0 || slices.ContainsFunc(s.ordered, func(n *Node) bool { return n.Number == 0 }))
		kept = s.Reconciled.At
	}
	if len(s.Gaps) > 0 && s.Gaps[len(s.Gaps)-1].Recovery == s.Revision {
		s.renewTags()
		book.Recover(s.Epoch, kept, max(s.Runs.LastList.At, s.Reconciled.At))
	}
	s.followJobs(c.Request)
	for _, correct := range corrections {
		correct()
	}
	if r := c.Request; r != nil && r.Kind == StartJob {
		s.confirmRun(s.jobs[r.Name])
	} else if r != nil && r.Kind.EndsJob() && book.InDoubt && (s.jobChanges.Noticed || !book.Format5) {
		book.Clear(book.RunsOf(r.Name), billing.Noticed)
	}
	s.followCrowdedOut(c.Request)
	if s.jobChanges.Listed {
		book.ConfirmAll()
	}
	s.cutRunsAtMonthsEnd()
	if c.Bills != nil {
		book.Apply(c.Bills)
	}
	if book.Format6 {
		book.FollowBounds(s.lastingCauses())
	}
	book.Finish(s.BindingLimit())
}

// renewTags comes before a recovery. A run that only a file had may have gone on under a new tag, by which its nodes must vouch for it this time.
func (s *State) renewTags() {
	for j := range s.Jobs() {
		if run := s.Bills.Find(j.Label().Key); s.Format() >= Format5 && run != nil && !run.InDoubt() {
			run.Tag = wire.JobTag(j.Key())
		}
	}
}

func (s *State) openBook(epoch uint64, converted bool) {
	if converted {
		s.numberAllNodes()
	}
	for _, j := range s.jobsByName() {
		s.placeRun(j)
	}
	s.Bills.Open(epoch, converted)
}

func (s *State) jobsByName() []*Job {
	return slices.SortedFunc(s.Jobs(), func(a, b *Job) int { return cmp.Compare(a.Name, b.Name) })
}

// followJobs takes in the entry's JobChanges. A job that changes is replaced by another with the same name and date.
func (s *State) followJobs(r *Request) {
	changes, evidence := &s.jobChanges, billing.Missing
	if changes.Noticed {
		evidence = s.evidenceOf(r)
	}
	// Their order may differ between a replica that started from a snapshot and one that did not.
	for _, j := range slices.SortedFunc(slices.Values(changes.Jobs), func(a, b *Job) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.At, b.At)) }) {
		switch present, run := s.jobs[j.Name], s.Bills.Find(j.Label().Key); {
		case present == j:
			s.placeRun(j)
		case present != nil && present.At == j.At || run == nil || run.Ended != 0:
		case present == nil && changes.crowded[j.Name]:
			s.Bills.CrowdOut(run, changes.At)
		case changes.Unlisted && changes.Ends[j.Name] == 0:
			s.Bills.End(run, changes.At, billing.Unlisted)
		default:
			s.Bills.End(run, changes.At, evidence)
			run.Final = s.Bills.Format5 && changes.Noticed && !run.EndGuessed && j.Name == r.Name && s.isScheduler(r.Actor)
		}
	}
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

// confirmRun follows a start notice, which may have been refused.
func (s *State) confirmRun(j *Job) {
	if j != nil && j.Started == s.Revision {
		s.Bills.Confirm(s.Bills.Find(j.Label().Key))
	}
}

// Label describes the job as its record does, but for its nodes.
func (j *Job) Label() billing.Label {
	return billing.Label{
		Key: billing.Key{ID: j.Name, Started: j.At}, Title: j.Title, Priority: j.Priority, Range: j.Range, Repeat: j.RanBefore != 0,
		Owner: billing.Owner{User: j.Owner.User, Account: j.Owner.Account, QOS: j.Owner.QOS, Partition: j.Owner.Partition},
	}
}

func (s *State) placeRun(j *Job) {
	p := billing.Placement{Label: j.Label(), Tag: wire.JobTag(j.Key()), Stakes: s.stakesOf(j.Shares)}
	p.Hostlist = j.presentHostlist
	if p.Nodes = j.numbers(); s.Bills.Find(p.Key) == nil {
		for n := range j.AllNodes() { // a replica that started from a snapshot has them in another order
			if n.Number == p.Nodes[0] {
				p.Order = max(slices.Index(n.Sharing(), j), 0)
				break
			}
		}
	}
	crowded := s.crowdedOff(j, p.Nodes)
	if len(crowded) > 0 {
		p.Nodes = p.Nodes.Union(crowded)
	}
	s.Bills.Place(p, s.jobChanges.At).Crowded = crowded
	j.written = ""
}

// CircuitOfPart names the circuit of one of an enclave's parts, or returns "" if either has ended.
func (s *State) CircuitOfPart(enclave string, part uint32) string {
	if e := s.Enclave(enclave); e != nil && e.PartByID(part) != nil {
		return e.PartByID(part).Circuit.Name
	}
	return ""
}

// KnownRun is a run that the book still has, and that can therefore be corrected.
type KnownRun struct {
	Started, Ended            int64 // Ended is 0 while it runs
	UndatedFrom, UndatedUntil int64 // as given to setUndated
	Stepped                   int64 // by how much the clocks have been stepped since Started was read; the other dates are by the present clocks
	Owner                     Owner
	Resumed                   bool // it was said to go on from a suspension
	EndGuessed, Final         bool
}

// RunsOf returns a job's runs as they were before the entry that is being applied, the oldest first.
func (s *State) RunsOf(id string) (runs []KnownRun) {
	for _, r := range s.Bills.RunsOf(id) {
		owner := Owner{User: r.Owner.User, Account: r.Owner.Account, QOS: r.Owner.QOS, Partition: r.Owner.Partition}
		known := KnownRun{Started: r.Started, Stepped: s.Bills.DateOf(r.From) - r.Started, Owner: owner, Resumed: r.Resumed, EndGuessed: r.EndGuessed, Final: r.Final}
		if r.Ended != 0 {
			known.Ended = s.Bills.DateOf(r.Until)
		}
		if r.Undated.Length() > 0 {
			known.UndatedFrom, known.UndatedUntil = s.Bills.DateOf(r.Undated.From), s.Bills.DateOf(r.Undated.Until)
		}
		runs = append(runs, known)
	}
	return runs
}

// RunsKnownSince returns a date after which no run has ended that RunsOf lacks.
func (s *State) RunsKnownSince() int64 { return s.Bills.DateOf(s.Bills.KnownSince) }

// correctRun has a run changed at the end of the entry, if the book has it then.
func (s *State) correctRun(id string, started int64, change func(*billing.Run)) {
	s.corrections = append(s.corrections, func() {
		if run := s.Bills.Find(billing.Key{ID: id, Started: started}); run != nil {
			change(run)
		}
	})
}

// redateEnd says when a run really ended. It is for one that has ended, in this entry or before.
func (s *State) redateEnd(id string, started, ended int64) {
	s.correctRun(id, started, func(run *billing.Run) {
		if run.Ended != 0 {
			s.Bills.End(run, ended, billing.Dated)
		}
	})
}

// setUndated names the part of a run in which nobody knows when its job really ran. That is a gap, and never a charge.
func (s *State) setUndated(id string, started, from, until int64) {
	s.correctRun(id, started, func(run *billing.Run) { s.Bills.SetUndated(run, from, until) })
}

// SteppedIn returns the steps of the clocks that a snapshot's book has, in milliseconds, or those of kept if that is later.
func SteppedIn(snapshot []byte, kept billing.Clock) int64 {
	var stored struct{ Bills struct{ Head billing.Clock } }
	_ = decoder.Unmarshal(snapshot, &stored) // whoever restores it reports any error
	if kept.Now > stored.Bills.Head.Now {
		return kept.Stepped
	}
	return stored.Bills.Head.Stepped
}

// NumbersOf returns those of a hostlist's registered nodes.
func (s *State) NumbersOf(list string) ranges.Set {
	names, _ := expand(list) // a list that cannot be read names no node
	var numbers []uint32
	for _, name := range names {
		if n := s.registered(name); n != nil && n.Number != 0 {
			numbers = append(numbers, n.Number)
		}
	}
	return ranges.Of(numbers...)
}
