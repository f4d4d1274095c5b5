package consensus

import "go.etcd.io/raft/v3/raftpb"

// recovery is how a run makes good the promises of earlier runs, which its disk
// may have forgotten: the terms they left behind, and the entries they
// acknowledged.
//
// A run stays out of raft until it is admitted, with a term and a bar: a log
// position no earlier than any committed entry that its predecessors vouched
// for. From then on it is an ordinary voter, except that it helps no log that
// ends before the bar to win an election, its own included. There are two ways in.
//
// A leader that hears of the run appends an entry, and admits the run at that
// entry once it is committed. The run took no part, so a majority of the others
// hold an entry that is younger than the run. Any campaign that a predecessor
// voted for lacks that entry, and so can no longer win.
//
// Or the run hears from every other replica, and takes the highest term and
// position that any has. A campaign or an append that a predecessor answered is
// either known to a run that reports, or was over before any of the reports. In
// the second case what it achieved is on a majority of disks, of which one is good.
type recovery struct {
	bar     Position
	trusted bool // it has applied the log as far as the bar
	greet   bool // there is news for the peers
}

func (r *Replica) receiveHello(p *peer, m Message) {
	if m.run != p.run {
		r.meet(p, m)
	}
	p.heard(m.clock)
	p.report = *m.hello
	switch {
	case r.node != nil:
		r.sponsor(p)
	case m.toRun == r.run && m.hello.Admit.Index > 0:
		r.admit(m.hello.Admit.Term, m.hello.Admit)
	}
}

// meet switches to another run of a peer. Runs have no order, so a late hello
// can switch back to a dead one; the live one's next hello puts that right.
func (r *Replica) meet(p *peer, m Message) {
	r.drain() // what raft has said so far was meant for the other run
	*p = peer{id: p.id, run: m.run, clock: m.clock, unanswered: p.unanswered}
	r.greet = true
	if r.leadTerm == 0 {
		return
	}
	// Raft never lowers what it believes a follower to hold, except by removing
	// the follower. Doing that here alone is safe: with an odd number of voters, a
	// majority of all but one is a majority of all.
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(uint64(p.id))})
	}
}

// sponsor has a leader append the entry that will admit a peer's run.
func (r *Replica) sponsor(p *peer) {
	if p.report.Phase != Recovering || p.admitAt != 0 {
		return
	}
	r.drain()
	if r.leadTerm != 0 {
		p.admitAt = r.last().Index + 1
		r.propose(&raftpb.Entry{})
	}
}

// compareLogs admits this run if all the others have reported. Each report must
// name the same runs, which shows that it was made after all of them had begun.
//
// The bar that this gives may be an entry that was never committed, and is then
// lost with its only holder. So a later comparison may lower it.
func (r *Replica) compareLogs() {
	term, bar := r.term, r.last()
	awaited := r.awaited()
	for _, p := range awaited {
		if p.run == 0 || p.report.Runs[r.config.ID-1] != r.run {
			return
		}
		for _, q := range awaited {
			if p.report.Runs[q.id-1] != q.run {
				return
			}
		}
		term, bar = max(term, p.report.Term), later(bar, p.report.Last)
	}
	switch {
	case !r.mayGoOn(awaited):
	case r.node == nil:
		r.admit(term, bar)
	case bar.before(r.bar):
		r.bar = bar
	}
}

// mayGoOn reports whether this replica and these peers are enough to start from.
// If most disks are blank, the last changes may be on none of the others, and a
// lowered cap would come back up. So that takes an operator's word.
func (r *Replica) mayGoOn(peers []*peer) bool {
	create, accept := r.config.Create != 0 && len(peers) == len(r.peers), r.config.AcceptLoss
	logged, used := r.last().Index > 0, min(r.term, 1) // a blank disk has no term
	for _, p := range peers {
		create = create && p.report.Create == r.config.Create
		accept = accept || p.report.AcceptLoss
		logged = logged || p.report.Last.Index > 0
		used += min(p.report.Term, 1)
	}
	return create || logged && (accept || int(used) > r.config.Replicas/2)
}

// awaited returns the peers whose reports compareLogs needs: all, except for a
// silent minority that an operator has given up.
func (r *Replica) awaited() []*peer {
	without := setOf(r.config.Without)
	for _, p := range r.peers {
		without |= p.report.Without
	}
	if without.size() > r.config.Replicas/2 {
		return r.peers
	}
	var awaited []*peer
	for _, p := range r.peers {
		if !without.has(p.id) || p.quiet < missingTicks {
			awaited = append(awaited, p)
		}
	}
	return awaited
}

func (r *Replica) admit(term uint64, bar Position) {
	r.term, r.bar = max(r.term, term), bar
	r.startRaft()
	r.resetElection()
	r.silence = loyalTicks // it has no leader to be loyal to
	r.greet = true
}

func (r *Replica) sendHellos() {
	if !r.greet {
		return
	}
	r.greet = false
	report := hello{Term: r.term, Last: r.last(), Phase: r.phase(), Sought: r.ticks < r.soughtUntil, Stalled: r.stalled()}
	if report.Phase != Trusted {
		report.Create, report.Without, report.AcceptLoss = r.config.Create, setOf(r.config.Without), r.config.AcceptLoss
	}
	report.Runs[r.config.ID-1] = r.run
	for _, p := range r.peers {
		report.Runs[p.id-1] = p.run
	}
	for _, p := range r.peers {
		m := r.address(p)
		m.hello = new(report)
		if p.admitAt != 0 && p.admitAt <= r.applied.Index {
			m.hello.Admit = Position{r.leadTerm, p.admitAt}
		}
		r.network.Send(m)
	}
}
