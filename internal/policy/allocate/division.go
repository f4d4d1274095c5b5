package allocate

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// Division is the root's sharing of the whole machine. It shares no memory with anything else, so it
// can run on a goroutine of its own. Its owner changes it only between runs.
type Division struct {
	Cap      Limit
	Circuits []*Limit    // each before those around it
	Top      water.Level // the highest that the machine's level may be
	Ramp     *Ramp       // nil for none

	Divided []*Limit // set by Run: the circuits whose levels or shares may have changed
	turn    int      // the place of the last that was looked at
}

// Limit is the cap, or a circuit's limit.
type Limit struct {
	Headroom power.Watts
	Lines    []*Line
	Outer    *Limit // nil for the cap
	Shared   bool   // if not, its lines' shares are not Run's to set
	Apart    bool   // the limits around it hold none of its nodes back
	Place    int    // for the owner's use

	Level water.Level // set by Run
	Moved bool        // set by Run: some share has changed

	stale   bool        // something in it has changed since it was divided
	claims  []Claim     // one for each line
	ceiling water.Level // the lowest level of the limits around it
	enough  water.Level // up to this ceiling, its shares are known to hold nobody back

	surpluses []surplus // storage for move
}

// Line is an enclave's nodes under one limit.
type Line struct {
	Wants     *water.Curve // of those that are in no shared circuit within; nil for nothing
	Inner     []*Line      // the enclave's lines under the circuits next within
	Fixed     power.Watts  // out of reach for now, whatever the level
	Frozen    bool         // it cannot be changed at all
	Abandoned bool         // its nodes have fallen to their floors, so nobody draws what it holds
	Share     power.Watts  // what it has been given; Run changes it

	zones []Zone // its own, and those of the lines within
}

// Touch says that the limit or one of its lines has changed.
func (l *Limit) Touch() {
	for ; l != nil && !l.stale; l = l.Outer {
		l.stale = true
	}
}

// Run divides the circuits that were touched from the innermost outwards, and then the cap. So the watts
// that a full circuit cannot use go to nodes elsewhere.
func (d *Division) Run() {
	for _, c := range d.Circuits {
		if c.stale {
			c.gather()
			if c.Shared {
				c.Level = Divide(c.claims, c.Headroom, c.Level, water.Top)
			}
		}
	}
	d.Cap.gather()
	budget := d.Cap.Headroom
	if d.Ramp != nil {
		budget = min(budget, d.Ramp.follow(&d.Cap))
	}
	d.Cap.Level, d.Cap.stale = Divide(d.Cap.claims, budget, d.Cap.Level, d.Top), false
	for i, n := range d.Cap.Lines {
		n.Share = d.Cap.claims[i].Share
	}
	d.moveCircuits()
}

// moveCircuits gives the circuits' lines their shares, but not to many more than maxMoves. The rest have their turn in the next run.
func (d *Division) moveCircuits() {
	d.Cap.ceiling, d.Divided = water.Top, d.Divided[:0]
	for _, c := range slices.Backward(d.Circuits) {
		if c.ceiling = c.Outer.ceiling; c.Outer.Shared {
			c.ceiling = min(c.ceiling, c.Outer.Level)
		}
		if c.Apart {
			c.ceiling = water.Top
		}
		if c.stale {
			c.stale, c.enough = false, -1
		}
	}
	for looked, moves := 0, 0; looked < len(d.Circuits) && moves < maxMoves; looked++ {
		d.turn = (d.turn + 1) % len(d.Circuits)
		if c := d.Circuits[d.turn]; c.Shared && c.ceiling > c.enough {
			moved := c.move()
			c.Moved, c.enough, d.Divided, moves = moved > 0, c.ceiling, append(d.Divided, c), moves+moved
		}
	}
}

// gather lists what each line wants, as far as the circuits within let it.
func (l *Limit) gather() {
	l.claims = l.claims[:0]
	for _, n := range l.Lines {
		n.zones = n.zones[:0]
		if n.Wants != nil {
			n.zones = append(n.zones, Zone{n.Wants, water.Top})
		}
		for _, inner := range n.Inner {
			n.zones = append(n.zones, inner.zones...)
		}
		claim := Claim{Fixed: n.Fixed}
		if !n.Frozen {
			claim.Zones = n.zones
		}
		l.claims = append(l.claims, claim)
	}
}

// move changes as few of a circuit's shares as it must, and returns how many. Each costs an offer and a line in
// the log, and moves no watts while a limit further out binds first. So an old share stands unless it holds nodes back, or its room is needed.
func (l *Limit) move() (moved int) {
	over := -l.Headroom
	l.surpluses = l.surpluses[:0]
	for i, n := range l.Lines {
		claim := &l.claims[i]
		taken := claim.wanted(l.ceiling)
		room := claim.Share - taken
		due := taken + part(room, partRoom)
		if n.Share != due && (n.Frozen || n.Share < taken+part(room, leastPartRoom)) {
			n.Share, moved = due, moved+1
		}
		if over += n.Share; n.Share > due {
			l.surpluses = append(l.surpluses, surplus{n, n.Share - due})
		}
	}
	if over <= 0 {
		return moved
	}
	slices.SortStableFunc(l.surpluses, func(a, b surplus) int { return cmp.Compare(b.watts, a.watts) })
	for _, s := range l.surpluses {
		if over > 0 {
			over, s.line.Share, moved = over-s.watts, s.line.Share-s.watts, moved+1
		}
	}
	return moved
}

type surplus struct {
	line  *Line
	watts power.Watts
}

// Ranges returns the most that the enclaves' shares could differ by in the last run.
func (d *Division) Ranges() power.Watts { return movable(d.Cap.claims) }

// Worth returns how long after the last log entry another is worth its cost, if it
// would move that many watts in a machine with these Ranges.
func Worth(watts, ranges power.Watts) time.Duration {
	return time.Duration(float64(entryCost) * float64(ranges) / max(float64(watts), 1))
}

// Ramp keeps what a ramp allows close to what is used. Otherwise an idle machine would have
// its whole headroom as spare watts, and could draw them at once.
type Ramp struct {
	Allowed   power.Watts // above the floors; Run may lower it
	Lead      power.Watts // how much the nodes may have in hand, above their wants
	InTransit power.Watts // counts as used, though no line has it
	Binds     bool        // set by Run: the ramp holds nodes under their wants, and the headroom would not
}

// follow lowers Allowed, and returns the budget for the cap's claims.
func (r *Ramp) follow(machine *Limit) power.Watts {
	used := r.InTransit
	var wanted, abandoned power.Watts
	for i, n := range machine.Lines {
		if n.Abandoned { // those watts must not pass to others
			abandoned += n.Fixed
			continue
		}
		wants := machine.claims[i].wanted(water.TierSpare)
		used, wanted = used+min(max(n.Share, n.Fixed), wants), wanted+wants
	}
	// What Divide leaves unused is needed only while wants are unmet. Beyond them it would be spare, and could be drawn at once.
	unused := rounding(machine.claims)
	inHand := min(unused+r.Lead, max(wanted-used, 0)+max(unused, r.Lead))
	r.Allowed = min(r.Allowed, used+inHand)
	r.Binds = r.Allowed < min(wanted, machine.Headroom)
	return r.Allowed + abandoned
}
