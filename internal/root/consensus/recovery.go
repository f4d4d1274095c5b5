package consensus

import "go.etcd.io/raft/v3/raftpb"

// recovery is how a run makes good the promises of earlier runs, which its disk
// may have forgotten: the terms they left behind, and the entries they
// acknowledged.
//
// A run stays out of raft until it is admitted, with a term and a bar: a log
// position no earlier than any committed entry that its predecessors acknowledged.
// It then follows a leader, and becomes an ordinary voter once its log reaches the
// bar. There are two ways in.
//
//   - A leader that hears of the run appends an entry, and admits the run at that
//     entry once it is committed. The run took no part, so a majority of the others
//     hold an entry that is younger than the run. Any campaign that a predecessor
//     voted for lacks that entry, and so can no longer win.
//   - The run compares its log with those of all the others, or of all but one: see comparison.go and even.go.
//
// A run that has no Ticket never admits itself. If A and B commit a change while C is down, and B's machine is
// then rolled back, B and C look exactly as they would if the change had never been made.
// Only A can tell them apart, so they wait for it, or for an operator's word: Config.Without.
type recovery struct {
	stage     Phase // Recovering until it is admitted, then CatchingUp until it has applied the log as far as trustAt, then Trusted
	suffrage  suffrage
	bar       Position
	trustAt   Position   // no earlier than any entry that was committed when the run began
	soundness Soundness  // of the disk, once it holds all that is in memory
	creators  replicaSet // see Founded

	rebooted bool // the run began with a whole disk and no ticket, found no replica at work, and has applied no new proposal since
}

// suffrage is the part that a run may take in elections. It only rises, until the run starts over or enters another lineage.
type suffrage uint8

const (
	// noVote is for a run that is not admitted, and for a lost disk until its log reaches the bar.
	noVote suffrage = iota

	// earlyVote lets a run vote for a log that reaches the bar, although its own does not yet.
	// It is for the times when there can be no leader to catch up from otherwise.
	earlyVote

	// fullVote lets a run vote and campaign as in plain Raft.
	fullVote
)

// advanceRecovery takes whichever steps of a recovery have become possible.
func (r *Replica) advanceRecovery() {
	if r.leadsFork() {
		r.withdraw()
	}
	// It may have been elected before the reminder came. A follower that it handed over to would lack the commit too.
	if r.leadTerm != 0 && r.lacksCommit(r.last()) {
		r.resignTo(func(*peer) bool { return false })
	}
	if r.stage != Trusted || r.pendingAcceptance() != nil {
		r.compareLogs()
	}
	if r.stage != Recovering && !r.last().before(r.bar) {
		r.suffrage, r.soundness = fullVote, Whole
	}
}

// mayVoteFor keeps a run that may have forgotten an entry from helping a log without
// that entry to win. A and B commit a change, B returns empty, A dies: B must not
// elect C.
func (r *Replica) mayVoteFor(candidate Position) bool {
	if r.lacksCommit(candidate) {
		return false
	}
	return r.suffrage == fullVote || r.suffrage == earlyVote && !candidate.before(r.bar)
}

func (r *Replica) receiveHello(p *peer, m Message) {
	if r.view.Role(p.id) == Outside && m.run < p.run { // it gets hellos only while it is heard, and an empty disk's run seems an old one
		p.quiet = 0
	}
	if m.run < p.run {
		r.hearEarlierRun(m.hello.Runs)
		return
	}
	r.learnRuns(m.hello.Runs)
	if m.toRun == r.run && m.clock >= p.clock {
		p.noteTrip(r.now.Sub(m.hello.Echo))
	}
	r.heard(p, m.clock)
	r.hearWall(p, m)
	p.report, p.lineage, p.membership = *m.hello, m.lineage, m.knownMembers()
	if r.ticks >= missingTicks { // an earlier hello may be the last of a peer that has died
		p.leftBehind = false
	}
	p.deaf = m.hello.Unheard.has(r.config.ID) && r.ticks >= missingTicks // or it has had no time to hear this run
	r.noteFounder(p)
	r.sendKept(p)
	r.Remind(m.hello.Committed)
	admitted := m.toRun == r.run && m.hello.Admit.Index > 0
	switch {
	case admitted && r.stage == Recovering:
		r.dropAcceptances()
		r.founders = m.founders
		r.admit(m.hello.Admit.Term, m.hello.Admit)
	case admitted && r.isOnlyResumed():
		r.dropAcceptances()
		r.lowerBar(m.hello.Admit)
	case r.stage != Recovering:
		for _, q := range r.peers { // this hello may complete the majority that knows another's run
			r.proposeAdmission(q)
		}
	}
}

// proposeAdmission has a leader append the entry that will admit a peer's run, or tell it how far to catch up.
func (r *Replica) proposeAdmission(p *peer) {
	awaitsAdmission := p.report.Phase == Recovering && r.isKnownToMajority(p)
	awaitsTrust := p.report.Phase == CatchingUp
	if !awaitsAdmission && !awaitsTrust || p.admitAt != 0 {
		return
	}
	r.drain()
	if r.leadTerm != 0 {
		p.admitAt = r.last().Index + 1
		r.propose(&raftpb.Entry{})
	}
}

func (r *Replica) admit(term uint64, bar Position) {
	r.term, r.bar = max(r.term, term), bar
	r.stage, r.trustAt = CatchingUp, bar
	if r.soundness == Whole { // the whole disks are a majority, so they can elect a leader without the lost ones
		r.suffrage = earlyVote
	}
	r.startRaft()
	r.resetElection()
	r.silence = recentTicks // it has no leader, so it may help a candidate at once
	r.helloDue = true
}

func (r *Replica) lowerBar(bar Position) {
	if bar.before(r.bar) {
		r.bar = bar
	}
	if bar.before(r.trustAt) {
		r.trustAt = bar
		r.checkTrust()
	}
}

// checkTrust notes that all that was committed before this run began is applied.
// A leader's own entry comes after all of that, whatever the bar.
func (r *Replica) checkTrust() {
	ownEntry := r.leadTerm != 0 && r.applied.Term == r.leadTerm
	if r.stage != Trusted && (ownEntry || !r.applied.before(r.trustAt)) {
		r.stage, r.helloDue = Trusted, true
		r.config.Acceptance, r.accepted = Acceptance{}, Acceptance{} // or a later loss would be accepted unasked, should this run start over
	}
}

// report describes this run to the others.
func (r *Replica) report() hello {
	report := hello{
		// Entries that are only in memory are no part of any promise. If they counted, a
		// root with a full disk would set a bar that no root that can lead would reach.
		Last: later(r.saved.last, r.applied),
		Runs: r.runs(), Term: r.term, Soundness: r.reportedSoundness(), Committed: r.Committed(),
		Phase: r.phase(), Stalled: r.stalled(), DiskLow: r.diskLow, Yielded: r.ticks < r.yieldedUntil,
		Votes: r.suffrage != noVote, SavingTerm: r.saved.term < r.term, Format: r.config.Format, LogFormat: r.format, Holds: r.holds,
		Rebooted: r.rebooted, Caches: r.standing.Caches,
	}
	for _, p := range r.peers {
		if p.quiet >= missingTicks {
			report.Unheard |= 1 << p.id
		}
	}
	if r.mayLead() {
		report.Favour, report.Newcomer, report.Linked = uint32(r.standing.Favour), r.standing.Newcomer, r.standing.Linked
	}
	if r.lineage == 0 {
		report.Create = r.config.Create
	}
	if report.Phase != Trusted {
		report.Without, report.Acceptance = setOf(r.config.Without)|r.inFork(), r.config.Acceptance
	}
	if r.mayBeOutlasted() {
		report.Acceptance = Acceptance{}
	}
	return report
}

func (r *Replica) sendHellos() {
	if !r.helloDue {
		return
	}
	r.helloDue = false
	report := r.report()
	report.Wall = r.wall().UnixMilli()
	r.Time() // so that a follower knows which clock is wrong by the time that it leads
	report.Outvoted = setOf(r.outvoted)
	var membership *Membership
	if len(r.logged) > 0 {
		membership = new(r.membership())
	}
	for _, p := range r.everyone {
		// One that is heard may know of a later Membership, or have yet to learn of its removal.
		if r.view.Role(p.id) == Outside && p.quiet >= missingTicks && (r.stage == Trusted || !r.config.listed().has(p.id)) {
			continue
		}
		m := r.address(p)
		m.hello, m.membership = new(report), membership
		m.hello.Unheard |= r.unknownTo(p)
		m.hello.Echo = p.clock.Add(r.now.Sub(p.heardAt))
		if p.admitAt != 0 && p.admitAt <= r.applied.Index {
			m.hello.Admit = Position{r.leadTerm, p.admitAt}
		}
		// A crash before the new lineage is saved would leave its other members without a log.
		if p.invited && r.saved.lineage == r.lineage {
			m.hello.Succession = r.succession
		}
		if p.foreign && r.saved.lineage == r.lineage {
			m.hello.Forebear = r.forebearOf(p)
		}
		r.network.Send(m)
	}
}
