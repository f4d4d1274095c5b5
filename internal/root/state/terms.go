package state

// terms are the columns that every kind of request fills in. No zero value is valid.
type terms struct {
	sender   Sender
	level    place
	urgency  urgency
	wait     wait
	evidence evidence
	effort   effort
}

// Sender says who may make a request. The API maps each to some roles.
type Sender int

// The senders. An admin may stand in for any but the last.
const (
	Admins     Sender = iota + 1
	Operators         // who do the daily work
	CapSetters        // operators too, at rates of their own
	Limiters          // operators and the grid
	Meters            // operators and meters
	Switchers         // operators, and schedulers that switch nodes off and on
	Schedulers        // operators and schedulers, with notices about jobs
	Everyone          // about nothing but themselves
	TheRoots          // the leader itself, with events
)

// place says where in the tree a request is taken.
type place int

const (
	atCluster place = iota + 1 // which has nodes, and may be a hall
	atSite
	atEither
)

// urgency says whether a request may lower a limit, which must then hold within 5 s, and whether it has a pass: room in the API that no other call can use up.
type urgency int

const (
	routine  urgency = iota + 1 // neither
	pressing                    // it has a pass, but lowers nothing
	mayLower                    // it has no pass
	lowering                    // both
)

// wait says how many changes may be waiting for nodes when a request is still taken.
type wait int

const (
	unbounded   wait = iota + 1 // it does not wait for nodes that are down
	bounded                     // MaxPending
	halfAgain                   // half as many again: a scheduler must be able to boot nodes while other changes wait for a dead one
	twiceAsMany                 // it is what ends a wait for dead nodes
)

// evidence says what must show a change to be enforced.
type evidence int

const (
	bySensors evidence = iota + 1
	byLedger           // it neither takes room nor bounds a draw. A manager reads a node's sensor itself before it releases that node
)

// effort says how many nodes a request may visit.
type effort int

const (
	namedNodes effort = iota + 1 // and those that its row's visits counts
	everyNode
	mostNodes // as many as a cluster may have
)

// traits are what only a few kinds have.
type traits int

const (
	hasWatts   traits = 1 << iota // which must be above zero
	setsLimit                     // it is refused if that is under the floors
	needsTime                     // it carries Now
	rewires                       // it adds or removes circuits
	noConflict                    // it refuses no later request that has an earlier IfRevision
)

func (k Kind) has(t traits) bool { return kinds[k].traits&t != 0 }

// Sender returns who may make a request of this kind.
func (k Kind) Sender() Sender { return kinds[k].sender }

// IsNotice reports whether a scheduler sends this kind, rather than an operator.
func (k Kind) IsNotice() bool { return k.Sender() == Schedulers }

// IsEvent reports whether the cluster sends this kind itself.
func (k Kind) IsEvent() bool { return k.Sender() == TheRoots }

// HasPass reports whether the API keeps room for this kind.
func (k Kind) HasPass() bool { return kinds[k].urgency == pressing || kinds[k].urgency == lowering }

// MayLower reports whether this kind may lower a limit or take watts from under one.
func (k Kind) MayLower() bool { return kinds[k].urgency != routine && kinds[k].urgency != pressing }

// HasWatts reports whether a request of this kind must name some watts.
func (k Kind) HasWatts() bool { return k.has(hasWatts) }

// SetsLimit reports whether this kind names the watts of the cap, a circuit or a named limit.
func (k Kind) SetsLimit() bool { return k.has(setsLimit) }

// Rewires reports whether this kind adds or removes circuits.
func (k Kind) Rewires() bool { return k.has(rewires) }

// Conflicts reports whether a change of this kind refuses later requests with an earlier IfRevision.
func (k Kind) Conflicts() bool { return !k.IsNotice() && !k.has(noConflict) }

// waitsForNodes reports whether a change of this kind can stay pending for as long as a node is down.
func (k Kind) waitsForNodes() bool { return kinds[k].wait > unbounded }

// allowance returns a bound on waiting changes as it applies to a request of this kind.
func (k Kind) allowance(bound int) int {
	switch kinds[k].wait {
	case twiceAsMany:
		return 2 * bound
	case halfAgain:
		return bound * 3 / 2
	default:
		return bound
	}
}
