// Package root is a root replica's side of the lease protocol, as a state machine that does no I/O.
//
// Every replica applies the log to package state, and notes which agents and managers it hears. The leader
// also keeps a ledger that runs ahead of the committed one. Each Step of the leader divides the headroom
// among the enclaves, puts what has changed into one log entry, and sends each manager its offer and roster.
//
// That ledger is in package offers, which alone holds the cap. leader.go, enclave.go, batch.go and leadership.go drive it.
// aside.go and renewer.go keep it going while a long entry is applied. The rest is:
//
//   - who serves which enclave: placing.go, which informs package placement;
//   - which machines run: announce.go, relays.go, overheard.go, poweroff.go and earlier.go, which inform package presence;
//   - whether the disks may be old: reboots.go;
//   - what each enclave should have: shares.go, circuits.go, dividing.go, division.go and ramp.go;
//   - how often all that is worth doing: stakes.go and spacing.go;
//   - a site and its halls: halls.go at the site, and borrower.go and uplink.go in a hall;
//   - policy that only saves watts: coldstart.go, distant.go and regroup.go;
//   - what operators see: view.go, readings.go and overdraws.go.
//
// docs/dev/architecture.md explains the protocol and its words.
package root

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

var (
	// ErrNotLeader means that nothing was done, and another replica must be asked.
	ErrNotLeader = errors.New("this root does not lead")

	// ErrUnknown means that a request may or may not take effect. Sending it again
	// under the same ID finds out.
	ErrUnknown = errors.New("the root stopped leading before the outcome was known")

	// ErrBusy means that nothing was done, because too many requests are waiting.
	ErrBusy = errors.New("too many requests are waiting")

	// ErrCramped means that nothing was done, because a flood of jobs could outgrow the room that a filling disk has set aside.
	ErrCramped = errors.New("a root's disk is nearly full, so more jobs must wait until those that have ended are measured")

	// ErrListening means that nothing was done, because the leader cannot tell yet whether
	// nodes that are said to be off still run. It can within seconds.
	ErrListening = errors.New("the roots have not yet listened for those nodes' agents for long enough")
)

// Config connects a Root to its surroundings.
type Config struct {
	// Genesis is asked for the first entry if this replica leads an empty cluster, and
	// for the feed if it leads one that has none.
	Genesis func() state.Genesis

	// Applied, if set, is called after each change to the state, before anything
	// that depends on the change is sent. It may be called on the Helper's goroutine.
	Applied func(*state.State)

	// BookFault, if set, lets the replica outlive a bug in its bookkeeping. It may be called on any goroutine.
	BookFault bookkeeping.Fault

	// Desk, if set, keeps the book of bills beside the Root. It needs a Helper.
	Desk *bookkeeping.Desk

	// Draws, if set, gets each wire.Draws, wire.PartDraws and wire.Drawn, and must not keep it.
	Draws func(wire.Message)

	// Date is what requests are dated by, with the sum of the steps that it has made since the root started. Without it, no job is measured.
	Date func() (date time.Time, stepped time.Duration)

	// KeptClock is that of the last entry which this root's records had followed when it started, or zero.
	KeptClock billing.Clock

	// Admin is the hash of the one token that works straight after a recovery.
	Admin [32]byte

	// Time is what the roots' wall clocks say. Without it, no limit or load can be set.
	Time func() (consensus.Time, bool)

	// Site readies the outbox for the site that a ticket names, and returns its roots' addresses. Only a hall needs it.
	Site func(*state.Ticket) []netip.AddrPort

	// Roots returns the cluster's own, by which a site knows its restores. Only a hall needs it.
	Roots func() wire.RootSums

	// AfterReboot, if set, is consensus.Replica.AfterReboot. RootsVersion, if set, is that of the saved list of roots,
	// SkippedRoots is consensus.Replica.HasSkipped, and ProveRoots makes a list's Proof. See reboots.go.
	AfterReboot  func() bool
	RootsVersion func() wire.RootsVersion
	SkippedRoots func(index uint64) bool
	ProveRoots   func(wire.RootsVersion) uint64

	// Knock, if set, lets a leader learn at once that a manager's process has ended.
	Knock placement.Knock

	// NeedsLowDisk, if set, reports whether the roots have no majority without one whose disk is nearly full.
	NeedsLowDisk func() bool

	// Stopwatch, if set, times the work on bills, which leases must not wait for.
	Stopwatch clock.Clock

	// Helper, if set, does long work beside the Root. Without it, the Root does all its work itself.
	Helper Helper
}

// Root is one replica. It implements consensus.Machine. If it has a Helper, all its methods
// but that interface's, Receive, HeardOtherVersion, Step, Err, Format, Leading and Stuck must be called from within Do.
type Root struct {
	config Config
	log    consensus.Log
	out    wire.Outbox
	state  *state.State
	aside  aside
	err    error

	agents     *presence.Listener
	keepers    keepers
	complaints complaints
	uplink     uplink
	oldHalls   map[string]wire.Session // see noteOldHall
	reboot     reboot

	leadership *leadership // nil unless it leads
	leader     *leader     // nil until its first Step as the leader of a created cluster
	barriers   uint64      // counts those of all its leaderships
	favour     placement.Favour
	billClock  billClock
	flooded    atomic.Bool // as the book was after the last entry that it has taken; the loop must not wait for it
}

// New returns a replica with an empty state.
func New(config Config, log consensus.Log, out wire.Outbox) *Root {
	s := state.New()
	return &Root{config: config, log: log, out: out, state: s, agents: presence.New(s, out), keepers: keepers{}}
}

// State returns the applied state, which may be stale unless a Read has just succeeded.
func (r *Root) State() *state.State { return r.state }

// Accounts returns the accounts that tokens are checked against.
func (r *Root) Accounts() []state.Account { return r.state.AccountsTrusting(r.config.Admin) }

// TrustAdmin replaces Config.Admin.
func (r *Root) TrustAdmin(hash [32]byte) { r.config.Admin = hash }

// Leading reports whether the replica believes that it leads a created cluster.
func (r *Root) Leading() bool { return r.leader != nil }

// Apply implements consensus.Machine.
func (r *Root) Apply(index uint64, data []byte) {
	command := sync.OnceValue(func() state.Command { return mustRead(state.DecodeCommand(data)) })
	var epoch uint64
	var result state.Result
	r.enqueue(task{
		cost: func() time.Duration { return r.state.Effort(len(data), command) },
		work: func() {
			epoch = r.state.Epoch
			result = r.state.ApplyOutliving(r.config.BookFault, index, command())
			r.applied()
		},
		then: func() { r.followEntry(command(), result, epoch) },
	})
}

// followEntry takes in an entry that has been applied to a state of that epoch.
func (r *Root) followEntry(command state.Command, result state.Result, epoch uint64) {
	r.followBillClock()
	if r.state.Epoch != epoch { // a recovery has ended every tenure and lease that it knew, and agents' grants stop only now
		r.leader, r.agents = nil, presence.New(r.state, r.out)
	}
	if command.Update != nil {
		r.agents.NoteReleases(command.Update.Progress)
	}
	if command.Request != nil {
		r.agents.NoteRequest(command.Request, result)
		r.reboot.noteRequest(command.Request, result)
	}
	if r.leader != nil {
		r.leader.applied(command, result)
	}
	if r.leadership != nil {
		r.leadership.applied(result)
	}
}

// Restore implements consensus.Machine. A snapshot that cannot be read may show only later, in Err.
func (r *Root) Restore(data []byte) error {
	var restored *state.State
	var err error
	r.enqueue(task{
		cost: func() time.Duration { return state.EffortToRestore(len(data)) },
		work: func() {
			if restored, err = state.Restore(data); err == nil {
				r.state = restored
				r.applied()
			}
		},
		then: func() {
			if err != nil {
				r.err = fmt.Errorf("a snapshot cannot be read: %w", err)
			}
			r.agents = presence.New(r.state, r.out) // the snapshot may skip releases, or a recovery
			r.followBillClock()
		},
	})
	return r.err
}

// Err returns the reason why the replica must stop for good, if there is one.
func (r *Root) Err() error { return r.err }

func (r *Root) applied() {
	r.state.KeepBookAt(r.config.Desk) // a snapshot or a first entry makes a new state
	r.state.WithBook(func(book *billing.Book) { r.flooded.Store(book.IsFlooded()) })
	if r.config.Applied != nil && r.state.Created() {
		r.config.Applied(r.state)
	}
}

// Lead implements consensus.Machine.
func (r *Root) Lead(index uint64) {
	r.aside.noteElection()
	r.enqueue(task{then: func() {
		r.leadership, r.aside.elected = &leadership{root: r, index: index}, false
		r.weighReboot() // before any other entry, which would end consensus.Replica.AfterReboot
	}})
}

// Follow implements consensus.Machine.
func (r *Root) Follow() {
	r.aside.depositions++
	r.enqueue(task{then: func() {
		r.aside.depositions--
		if s := r.leadership; s != nil {
			r.leadership, r.leader = nil, nil
			r.agents.Follow()
			s.end()
		}
	}})
}

// Confirmed implements consensus.Machine.
func (r *Root) Confirmed(id uint64) {
	if w := r.aside.renewer; w != nil {
		w.confirmed(id)
	}
	r.enqueue(task{then: func() { // reads wait for the entries that came before
		if r.leadership != nil {
			r.leadership.confirmed(id)
		}
	}})
}

// Receive takes in an authenticated message.
func (r *Root) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	if r.behind() {
		r.receiveWhileBehind(now, from, m)
		return
	}
	if fromHall := m.Route().From == wire.RoleHall; fromHall != r.state.IsSite || r.holdsBack(m) { // a hall's key could sign a node's messages too
		return
	}
	r.hearCache(now, m)
	switch m := m.(type) {
	case *wire.HallSummary:
		if old, found := r.oldHalls[m.Hall]; found && old == m.Summary.Session {
			return
		}
		r.hearComplaint(now, m)
	case *wire.HallPing:
		r.answerPing(now, from, m)
		return
	case *wire.HallPong:
		if r.uplink.hear(now, m); r.leader != nil {
			r.leader.borrower.receivePong(m)
			r.leader.hearOfReal(m.HasReal)
		}
		return
	case *wire.CeilingForHall:
		if r.leader != nil {
			r.leader.borrower.receiveCeiling(now, from, m)
		}
		return
	case *wire.HallDrawn:
		r.receiveHallDrawn(now, m)
		return
	case *wire.Announce:
		r.hearAgent(now, from, m, presence.Directly)
		return
	case *wire.Running:
		r.hearRunning(m)
		return
	case *wire.Answers, *wire.Draws, *wire.PartDraws, *wire.Drawn:
		r.receiveCounts(now, m)
		return
	}
	hello, isHello := m.(*wire.Hello)
	if isHello {
		r.hearHello(now, from, hello)
	}
	if r.leader != nil && !r.turnsAway(m) {
		r.leader.receive(now, from, m)
	}
}

// hearHello does what every replica does for a manager's heartbeat, and answers for one that does not lead it.
func (r *Root) hearHello(now clock.Time, from netip.AddrPort, hello *wire.Hello) {
	r.favour.Hear(now, from, hello)
	r.billClock.reached = max(r.billClock.reached, hello.Millis)
	r.log.Remind(consensus.Commit(hello.Saved)) // or roots that were rolled back could elect a log without a saved lowering
	if r.leader == nil || r.turnsAway(hello) {
		r.out.Send(from, &wire.Welcome{Session: hello.Session, Beat: hello.Beat, Follower: true})
	}
}

// Step does what is due, and returns when it must be called next. It must also
// be called after each batch of other calls.
func (r *Root) Step(now clock.Time) clock.Time {
	if r.catchUp(now); r.behind() {
		return r.stepWhileBehind(now)
	}
	more := r.takeUpPostponed(now)
	if r.behind() { // a call needs a long look
		return now
	}
	return min(r.pingSite(now), r.step(now), more)
}

func (r *Root) step(now clock.Time) clock.Time {
	r.agents.Step(now)
	r.timeReboot(now)
	r.log.Stand(r.standing(now))
	s := r.leadership
	if s == nil {
		r.agents.Quiet(now) // a follower only counts
		return clock.Never
	}
	if !r.state.Created() {
		s.create()
		return clock.Never
	}
	r.weighReboot()
	if r.leader == nil {
		r.leader = newLeader(r, now)
		r.leader.placer.Managers.Before = r.favour.Silences(now)
		r.agents.Lead(listeningLeader{r.leader})
	}
	r.giveUpOnCaches(now)
	return min(r.leader.step(now), s.step(now))
}

func (r *Root) standing(now clock.Time) consensus.Standing {
	if r.state.IsSite {
		return r.siteStanding(now)
	}
	newcomer, deaf := r.agents.Standing()
	return consensus.Standing{Favour: r.favour.Count(now), Newcomer: newcomer, Deaf: deaf, Linked: r.uplink.works(now), Unlinked: r.isUnlinked(now), Caches: r.reboot.heard.passedOn()}
}

// Submit saves a request. done is called once, and must not call the Root.
func (r *Root) Submit(request state.Request, done func(state.Result, error)) {
	r.SubmitUnless(func() error { return nil }, request, done)
}

// SubmitUnless is Submit with a deadline. A request that has to wait before it enters the log ends once late returns an error.
func (r *Root) SubmitUnless(late func() error, request state.Request, done func(state.Result, error)) {
	if err := cmp.Or(r.admit(), r.Date(&request)); err != nil {
		done(state.Result{}, err)
		return
	}
	if refusal := r.state.CheckFormat(&request); refusal != nil && request.Denied == "" {
		done(state.Result{Refusal: refusal}, nil)
		return
	}
	r.state.FindRemovals(&request)
	isNew := request.Denied == "" && !r.state.Answered(request.ID) && request.Refused == nil
	switch {
	case request.Refused != nil && r.state.Format() < state.Format5: // its entry would lack the refusal
		done(r.state.FirstResult(request.ID, state.Result{Refusal: request.Refused}), nil)
		return
	case isNew && r.isCramped(&request):
		done(state.Result{}, ErrCramped)
		return
	case isNew && request.Kind == state.NodesOff:
		r.leader.submitOff(late, request, done)
		return
	case isNew && (request.Kind == state.NodesOn || request.Kind == state.AddNodes):
		r.leader.overtakeOff(request.Nodes)
	}
	r.leadership.propose(state.Command{Request: &request}, done)
}

// Read calls done once the state holds every change that was saved before the
// call. done may read the state, and must not call the Root otherwise. It waits for a barrier, since
// a leader that was deposed while it was paused would answer with the cap from before its successor's lowering.
func (r *Root) Read(done func(error)) {
	if err := r.admit(); err != nil {
		done(err)
		return
	}
	r.leadership.reads = append(r.leadership.reads, read{barrier: r.barriers + 1, done: done})
	r.leadership.hurry = true
}

// isCramped reports whether a request announces jobs for which the roots may have no room. A log that is full costs every lease.
func (r *Root) isCramped(request *state.Request) bool {
	announces := request.Kind.IsNotice() && (request.Nodes != "" || len(request.Jobs) > 0)
	return announces && r.config.NeedsLowDisk != nil && r.config.NeedsLowDisk() && r.flooded.Load()
}

func (r *Root) admit() error {
	const maxWaiting = 4096 // bounds memory, and how long a request waits behind others
	switch {
	case r.leader == nil:
		return ErrNotLeader
	case len(r.leadership.proposals)+len(r.leadership.reads) >= maxWaiting:
		return ErrBusy
	}
	return nil
}
