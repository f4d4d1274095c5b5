package wire

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

// A hall's leader is to its site what a manager is to its root: it sends summaries and gets offers, whose
// watts count from the hall's base. Both travel under the hall's own key, with what has no expiry beside them.

// HallID names a hall and its key.
type HallID struct {
	Hall   string
	Serial uint64 // the site's revision that added the hall
}

// Base is the watts that a hall is sure of.
type Base struct {
	Watts   power.Watts
	Version lease.Fence // of the site's entry that set it; zero if the site has yet to say
}

func (b *Base) fields(c *codec) {
	c.watts(&b.Watts)
	c.fence(&b.Version)
}

// Credit is the room that a site has made for a hall's own loads, above its base and its loan.
type Credit struct {
	Watts   power.Watts
	Version lease.Fence // of the site's entry that set it
}

// IsKept reports whether the site has the credit on record, as one of 0.6.0 has not.
func (c Credit) IsKept() bool { return c.Version != lease.Fence{} }

func (c *Credit) fields(codec *codec) { (*Base)(c).fields(codec) }

// Linger is for how long some nodes may go on drawing a lease that has run out.
type Linger struct {
	Settle time.Duration
	Hold   datasheet.Hold

	// These are zero unless only some of the nodes have that hold. They travel in a HallPing.
	Few    power.Watts    `cbor:",omitempty" format:"5"` // the most that those can have above their floors
	Lesser datasheet.Hold `cbor:",omitempty" format:"5"` // the longest hold of the others
}

// WholeHold returns for how long more than Few watts may be held.
func (l Linger) WholeHold() datasheet.Hold {
	if l.Few == 0 {
		return l.Hold
	}
	return l.Lesser
}

// Least returns the longest that is within both.
func (l Linger) Least(other Linger) Linger {
	least := Linger{Settle: min(l.Settle, other.Settle), Hold: min(l.Hold, other.Hold), Few: min(cmp.Or(l.Few, other.Few), cmp.Or(other.Few, l.Few))}
	if least.Few != 0 {
		least.Lesser = min(l.WholeHold(), other.WholeHold())
	}
	return least
}

// Within reports whether waiting for other covers l.
func (l Linger) Within(other Linger) bool {
	within := func(a, b datasheet.Hold) bool { return a <= b || b.Endless() }
	fewFit := l.Few != 0 && l.Few <= other.Few && l.Lesser <= other.Lesser
	return l.Settle <= other.Settle && within(l.Hold, other.Hold) && (fewFit || within(l.Hold, other.WholeHold()))
}

// HallTerms is what a hall has committed, and what its site must therefore commit too. It changes seldom.
type HallTerms struct {
	Base      Base
	Settled   bool // its floors and leases have fitted that base and its loan
	Left      bool // it has left the site, and has no borrowed watt
	Linger    Linger
	Declared  uint64      // the hall's revision that set Linger
	Floors    power.Watts // what it may draw with no lease at all, Aside included
	Capacity  power.Watts // the most that its devices can be set to
	Overdrawn uint32      // machines that draw more than they were granted
	Watched   uint32      // machines that are only watched

	Joining power.Watts `cbor:",omitempty"`            // the most that its nodes may have, from its joining or its finding of floors until it has settled; then 0
	Aside   power.Watts `cbor:",omitempty" format:"5"` // what the Overdrawn machines can draw above their floors

	Untested power.Watts `cbor:",omitempty" format:"5"` // what its devices on trial can draw beyond Floors; 0 while Joining covers that

	KnowsBase bool `cbor:",omitempty" format:"5"` // it borrows before it has taken its first base, and takes that if it loses the site
}

// Needed returns the floors alone, which the base must fit.
func (t HallTerms) Needed() power.Watts { return max(t.Floors-t.Aside, 0) }

func (t *HallTerms) fields(c *codec) {
	t.Base.fields(c)
	onTrial := t.Untested != 0
	c.flags(&t.Settled, &t.Left, &t.KnowsBase, &onTrial)
	if c.decoding {
		t.Joining, t.Untested = 0, 0
	}
	number(c, &t.Linger.Settle)
	number(c, &t.Linger.Hold)
	number(c, &t.Declared)
	c.watts(&t.Floors)
	c.watts(&t.Capacity)
	number(c, &t.Overdrawn)
	number(c, &t.Watched)
	if onTrial { // a summary has no room for both
		c.watts(&t.Untested)
	} else {
		c.watts(&t.Joining)
	}
	c.termsAge.note(c)
	c.watts(&t.Aside)
	c.bad = c.bad || t.Linger.Hold < 0 || t.Linger.Settle < 0 || t.Linger.Settle > time.Hour
}

// HallSummary renews a hall's loan, and says what the hall wants above its base.
type HallSummary struct {
	HallID
	Terms      HallTerms
	Summary    Summary // its Manager names the cluster, and its Run is higher for each later leader of that
	Unanswered bool    // no offer has come for a while, so another of the site's roots may do better
	Unheard    bool    // but not the receiver, whose pongs do not come either

	// These are for operators.
	Nodes, Jobs uint32
	Ceiling     power.Watts // the hall's own
	Alone       bool        // it borrows nothing

	age age
}

// Route implements Message.
func (m *HallSummary) Route() Route {
	return Route{KindHallSummary, RoleHall, RoleRoot, m.Hall, m.Serial, 0}
}

func (m *HallSummary) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	if framed(c, &m.Terms); c.decoding {
		m.age = c.termsAge
	}
	framed(c, (*summaryHead)(&m.Summary))
	number(c, &m.Nodes)
	number(c, &m.Jobs)
	c.watts(&m.Ceiling)
	c.flags(&m.Alone, &m.Unanswered, &m.Unheard)
}

// HallOffer is a hall's base and its loan.
type HallOffer struct {
	HallID
	Base     Base
	Declared uint64 // as in the terms that the site has committed
	Left     bool   // as in those terms
	Offer    Offer  // its Headroom is the loan
	Date     int64  // in Unix milliseconds, by the site's clocks; 0 if that is unknown

	Watched bool        // those terms have machines that are only watched
	From    power.Watts // what the loan counts from, which passes Base during a lowering; 0 for whichever base the hall has
	Minimum power.Watts // what the hall is to ask for as early as its jobs' minimums, if it wants that much

	Roots RootsVersion // of the site's own list; zero from a site of 0.6.0

	age age
}

// Route implements Message.
func (m *HallOffer) Route() Route {
	return Route{KindHallOffer, RoleRoot, RoleHall, m.Hall, m.Serial, 0}
}

func (m *HallOffer) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	m.Base.fields(c)
	number(c, &m.Declared)
	c.flags(&m.Left, &m.Watched)
	framed(c, &m.Offer)
	number(c, &m.Date)
	c.watts(&m.From)
	m.age.note(c)
	c.watts(&m.Minimum)
	number(c, &m.Roots.Epoch)
	number(c, &m.Roots.Index)
}

// RootSums has a checksum of the address of each of a cluster's roots, and zeros in the other places.
type RootSums [MaxRoots]uint32

// Excludes reports whether both lists are known, and share no root.
func (r RootSums) Excludes(other RootSums) bool {
	shared := func(sum uint32) bool { return sum != 0 && slices.Contains(other[:], sum) }
	return r != RootSums{} && other != RootSums{} && !slices.ContainsFunc(r[:], shared)
}

// HallPing asks one of a site's roots for a HallPong. Any of a hall's roots may send it.
type HallPing struct {
	HallID
	Place uint8 // the receiver's, in the sender's list

	// A hall's leader adds these, since a HallSummary has no room for them.
	Leader Session
	Doubt  uint32      // the millionths by which its poorest sensor may read too high
	Usable power.Watts // what its nodes want, as far as their circuits allow; 0 if that is unknown

	// These complete the Linger of the terms that have this Declared. Without them, the site holds the whole loan.
	Declared uint64
	Few      power.Watts
	Lesser   datasheet.Hold

	// These tell a rehearsal of a restore from a true one.
	Roots   RootSums
	Joining bool // an operator has given this cluster the ticket since any recovery, and the site has yet to answer

	LastWord HallTerms // those with which the cluster has left, for a site that a recovery has made forget; else zero

	AsksCeiling bool // it leads, and wants a CeilingForHall

	Loads    Loads
	Revision uint64 // the hall's, so that a late ping undoes no newer reading

	Simulated uint32 // its nodes that are
	HasReal   bool   // it has had a real node
	Untold    uint32 // its machines that are simulated by default, and may be real

	Slowest datasheet.Timing // the longest delays of any of its devices

	KeepsCredit bool        // its log does, as that of 0.6.0 does not
	Credit      Credit      // that it goes by
	Unpaid      power.Watts // the part of its loads for which its base and its loan have no room now

	age age
}

// Loads sums up a hall's own other loads.
type Loads struct {
	Metered    power.Watts // their last readings
	Counted    power.Watts // what the hall takes off its ceiling for them
	WhenSilent power.Watts // what it would if every meter were silent
	Read       int64       // the Unix second of the newest reading

	Margin power.Watts `cbor:",omitempty" format:"7"` // the part of Metered that readers have added. A HallPing has it at its end
}

func (l *Loads) fields(c *codec) {
	c.watts(&l.Metered)
	c.watts(&l.Counted)
	c.watts(&l.WhenSilent)
	number(c, &l.Read)
	c.bad = c.bad || l.Counted < l.Metered || l.WhenSilent < l.Counted
}

// Route implements Message.
func (m *HallPing) Route() Route { return Route{KindHallPing, RoleHall, RoleRoot, m.Hall, m.Serial, 0} }

func (m *HallPing) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	number(c, &m.Place)
	m.Leader.fields(c)
	number(c, &m.Doubt)
	c.watts(&m.Usable)
	number(c, &m.Declared)
	c.watts(&m.Few)
	number(c, &m.Lesser)
	c.bad = c.bad || m.Lesser < 0
	for i := range m.Roots {
		number(c, &m.Roots[i])
	}
	c.flags(&m.Joining, &m.AsksCeiling)
	framed(c, &m.LastWord)
	m.age.note(c)
	framed(c, &m.Loads)
	number(c, &m.Revision)
	number(c, &m.Simulated)
	c.flags(&m.HasReal)
	number(c, &m.Untold)
	c.timing(&m.Slowest)
	c.flags(&m.KeepsCredit)
	m.Credit.fields(c)
	c.watts(&m.Unpaid)
	c.watts(&m.Loads.Margin)
}

// HallPong answers a HallPing.
type HallPong struct {
	HallID
	Place uint8 // as in that

	// The site's leader adds these for the hall's leader, so that it can tell what it would be lent.
	Room   power.Watts  // what the site can share out
	Others *water.Curve // what the other halls want of that

	HasReal bool // some hall has had a real node
}

// Route implements Message.
func (m *HallPong) Route() Route { return Route{KindHallPong, RoleRoot, RoleHall, m.Hall, m.Serial, 0} }

func (m *HallPong) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	number(c, &m.Place)
	c.watts(&m.Room)
	c.curve(&m.Others)
	c.flags(&m.HasReal)
}
