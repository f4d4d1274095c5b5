// Package consensus replicates a Machine over a set of roots, on etcd's
// raft.
//
// A Replica does no I/O and starts no goroutine: time, messages and disk
// completions go in, and sends and disk writes come out. Given the same inputs
// and the same Config.Rand it gives the same outputs.
//
// Raft assumes that a disk never forgets. A replica's disk may be empty or an old
// copy, so every start is a recovery. Beside replica.go, leader.go and peer.go, which drive raft:
//
//   - recovery.go, comparison.go, soundness.go, ticket.go and commits.go decide when a disk may take part;
//   - seat.go keeps replicas that disagree about their number apart, and runs.go two that have one id;
//   - loss.go goes on after most disks are lost, and forebears.go brings along the replicas that missed that;
//   - durability.go and deferral.go write the disk;
//   - membership.go and resizing.go add and remove replicas;
//   - formats.go lets replicas be upgraded one at a time;
//   - election.go, strain.go and handover.go decide who leads;
//   - time.go agrees on the wall time, and status.go and waiting.go tell operators.
//
// A run is one process of a replica, from its start until it ends or another takes its id.
// A lineage is a random number that names a cluster's log.
package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"wattlease/internal/base/clock"
)

// MaxReplicas is the largest cluster.
const MaxReplicas = 7

// nobody is an id that raft takes and no replica has.
const nobody uint64 = MaxReplicas + 1

// Bounds on what raft keeps in flight.
const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 256
	maxInflightBytes    = 4 << 20 // under what a link queues, so that a narrow one drops nothing
	largestProbe        = 4 << 10
	maxUncommittedBytes = 128 << 20
)

// Config describes one run of one replica.
type Config struct {
	ID int // from 1 to Replicas

	// A new cluster has the ids from 1 to Replicas, but for those that are Vacant. Any other goes by its Membership.
	Replicas int
	Vacant   []int

	// Rand gives the run its id and its timeouts. It must not repeat an earlier
	// run's sequence.
	Rand *rand.Rand

	// Create, unless zero, allows a new cluster, and identifies its first state.
	// One is made only if no replica knows of a cluster, and all have the same value here.
	Create uint64

	// Format is the newest format of entries and snapshots that the Machine can apply, and
	// FormatOf returns that of a proposal or a snapshot.
	Format   uint8
	FormatOf func(data []byte) uint8
	// A peer whose Format is under OldestFormat takes no part.
	OldestFormat uint8

	// Mark is the stamp of the last Write that reached the disk's mark, or zero if
	// there is no mark.
	Mark uint64

	// Ticket is the last one that KeepTicket was given on this machine since it booted. KeepTicket
	// must have stored its argument when it returns, and not wait for a disk. It may be nil.
	Ticket     Ticket
	KeepTicket func(Ticket)

	// Without lists replicas that whole disks need not wait for. It is an operator's word
	// that none of those disks was rolled back. It is enough to give it to one replica.
	Without []int

	// Acceptance lets the cluster go on although most disks are lost. It is enough to
	// give it to one replica.
	Acceptance Acceptance

	// LossEntry returns the proposal that tells the Machine of an accepted loss. Every
	// replica needs it.
	LossEntry func(terms uint64) []byte

	// Wall reads this machine's wall clock, which only Time depends on. It may be nil if nothing calls that.
	Wall func() time.Time

	// Steady reads the clock that Step is given. It may be nil if no time passes during a step.
	Steady func() clock.Time

	// SnapshotAfter is the least growth of the log, in bytes, between two
	// snapshots. Zero gives 4 MiB.
	SnapshotAfter int
}

// Network carries messages to other replicas. It may lose, repeat, delay and
// reorder them. Send must not block or call the Replica.
type Network interface {
	Send(m Message)
}

// Replica is one root's part in the consensus. It is not safe for concurrent
// use. Call Step after each batch of other calls.
type Replica struct {
	config  Config
	run     uint64
	machine Machine
	network Network
	err     error

	node    *raft.RawNode // nil until this run is admitted
	log     *raft.MemoryStorage
	term    uint64
	lineage uint64 // tells this cluster from any other; zero until known
	format  uint8  // the highest that the log has held
	applied Position

	helloDue bool // there is news for the peers
	holds    bool // see Hold

	members
	verdict
	recovery
	rivalry
	losses
	reminder
	timers
	leadership
	durability
}

// New returns a replica that begins with what its disk held. Call Start next.
func New(config Config, stored Stored, network Network, disk Disk) (*Replica, error) {
	if config.Replicas > MaxReplicas || config.ID < 1 || config.ID > config.Replicas {
		return nil, fmt.Errorf("there is no root %d among %d, and a cluster has at most %d", config.ID, config.Replicas, MaxReplicas)
	}
	r := &Replica{config: config, network: network}
	if err := r.takeSeat(stored.Seat); err != nil {
		return nil, err
	}
	r.run = r.runAfter(stored.Runs[config.ID-1])
	for id := 1; id <= MaxReplicas; id++ {
		if id != config.ID {
			r.everyone = append(r.everyone, &peer{id: id, run: stored.Runs[id-1], quiet: missingTicks})
		}
	}
	r.stage = Recovering
	r.load(stored, disk)
	r.updateView()
	if err := config.checkWithout(config.listed() | firstIDs(MaxReplicas)&^r.view.with(Outside)); err != nil {
		return nil, err
	}
	for _, p := range r.peers {
		p.quiet = 0 // a member is not missing before it has had time to be heard
		p.leftBehind = r.givenUp().has(p.id)
	}
	r.resume(config.Ticket)
	return r, nil
}

func (c Config) checkWithout(known replicaSet) error {
	for _, id := range c.Without {
		if id < 1 || !known.has(id) {
			return fmt.Errorf("there is no root %d: the roots are %v", id, known.ids())
		}
	}
	without := setOf(c.Without)
	if without.has(c.ID) {
		return fmt.Errorf("root %d cannot go on without itself", c.ID)
	}
	if without.size() > known.size()/2 {
		return errors.New("the cluster cannot go on without a majority of its roots: restore a backup, or start empty roots in their places and give this one --accept-loss")
	}
	return nil
}

// Start gives the replica its Machine, and the Machine the stored snapshot.
func (r *Replica) Start(machine Machine) error {
	r.machine = machine
	if r.snapshot.Index > 0 {
		r.restoreMachine()
	}
	return r.err
}

// Err returns the reason why the replica has stopped for good, if it has.
func (r *Replica) Err() error { return r.err }

// Step does all the work that earlier calls and the passing of time have left,
// and returns when it next has some.
func (r *Replica) Step(now clock.Time) (next clock.Time) {
	if r.err != nil {
		return clock.Never
	}
	r.readClocks(now)
	r.drain()
	r.updateView()
	r.advanceRecovery()
	r.submit()
	if now >= r.nextTick {
		r.tick()
		r.drain()
		r.advanceMembership()
	}
	r.drain()
	next = min(r.nextTick, r.releaseIfLate())
	r.startSnapshot()
	if !r.lazyDisk || r.mustSave {
		r.save()
	}
	r.mustSave = false
	r.keepTicket()
	r.sendHellos()
	return next
}

// Pending reports whether the Machine has asked for something since the last
// Step, so that another is due at once.
func (r *Replica) Pending() bool {
	return r.err == nil && len(r.proposals)+len(r.barriers) > 0
}

// Receive takes a message from another replica.
func (r *Replica) Receive(m Message) {
	p := r.peer(m.From)
	if p == nil || m.To != r.config.ID || r.err != nil || r.shutsOut(p, m) {
		return
	}
	p.founders = m.founders
	if m.hello != nil {
		p.otherVersionUntil, p.resized, p.forked = 0, m.membership != nil, r.hasForked(m)
	}
	if m.hello != nil && !r.countsOtherwise(p) {
		r.hearOfSuccession(m)
		r.hearOfFork(p, m)
	}
	p.foreign = p.forked || r.countsOtherwise(p) || m.lineage != 0 && r.lineage != 0 && m.lineage != r.lineage
	if p.foreign {
		p.quiet, p.absent, p.foreignLineage = 0, false, m.lineage
		return
	}
	if m.raft == nil {
		r.receiveHello(p, m)
		return
	}
	if r.node == nil || m.run != p.run || m.toRun != r.run {
		return
	}
	if m.raft.GetType() == raftpb.MsgHeartbeat {
		r.strain.noteHeartbeat(m.raft.GetTerm(), m.clock)
	}
	r.heard(p, m.clock)
	if !r.accepts(p, m.raft) {
		return
	}
	if r.lineage == 0 {
		r.lineage = m.lineage
	}
	if m.raft.GetType() == raftpb.MsgVoteResp && r.awaitsOwnDisk() {
		// The others alone could elect a candidate whose disk does not hold its term, or even its log, yet.
		r.promise(Message{To: r.config.ID, raft: m.raft})
		return
	}
	r.step(m.raft)
}

// step hands raft a message. Raft refuses only kinds that no replica sends.
func (r *Replica) step(m *raftpb.Message) { _ = r.node.Step(m) }

// startRaft makes a follower of the log in memory.
func (r *Replica) startRaft() {
	// No vote is stored. Instead the replica takes itself to have voted, for a
	// replica that does not exist, in the term in which it starts.
	must(r.log.SetHardState(&raftpb.HardState{
		Term: new(r.term), Vote: new(nobody), Commit: new(r.applied.Index),
	}))
	node, err := raft.NewRawNode(&raft.Config{
		ID:      uint64(r.config.ID),
		Storage: r.log,
		Applied: r.applied.Index,
		// Only a leader is ticked, for a heartbeat. Elections are timed in
		// election.go, because raft's own timeouts cannot be seeded.
		HeartbeatTick:             1,
		ElectionTick:              2,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  math.MaxInt64,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	r.node = node
	r.configureRaft()
}

// drain carries out everything that raft has asked for. Afterwards r.log and
// r.term are current, and all that is known to be committed has been applied.
func (r *Replica) drain() {
	if r.node == nil {
		return
	}
	var confirmed []raft.ReadState
	for r.err == nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.noteRole()
		r.keepTicket()
		confirmed = append(confirmed, ready.ReadStates...)
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.append(m)
			case raft.LocalApplyThread:
				r.apply(m)
			default:
				r.sendRaft(m)
			}
		}
	}
	r.confirm(confirmed)
}

// must stops at an error that only a bug in this package can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("consensus: %w", err))
	}
}
