package wire

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// Session names one run of one manager. A restarted manager is a new one.
type Session struct {
	Manager uint32
	Run     uint64
}

func (s Session) up(k Kind) Route { return Route{k, RoleManager, RoleRoot, "", 0, s.Manager} }

func (s Session) down(k Kind) Route { return Route{k, RoleRoot, RoleManager, "", 0, s.Manager} }

func (s *Session) fields(c *codec) {
	number(c, &s.Manager)
	number(c, &s.Run)
}

// Hello is a manager's heartbeat. It echoes the newest Welcome, to show that
// messages pass both ways.
type Hello struct {
	Session
	Leader lease.Fence
	Stamp  clock.Time

	NeighbourLimit uint64 // the size of its machine's neighbour table, if that is too small

	Beat
	Lag      time.Duration // the round trip to this root, and more if heartbeats are lost
	Pace     time.Duration // as in Grant
	Favoured bool          // this root answers, and no other is clearly quicker
	Retires  bool          // it has been asked to stop, and waits for others to take its enclaves

	Saved Commit // from the newest Welcome, so that roots which were rolled back learn of it

	Version string // of its program, for people
	Rules   Rules  // the newest that it knows

	Roots   RootsQuery
	Cleared RootsVersion // as in Announce

	Millis int64 // the least that its last leader's clock for bills would now read, or 0

	// A manager with many nodes has several loops. Each is a session of its own, and all fail together.
	Process uint64 // random, and the same for all of them
	Loop    uint8  // 0 for the first

	age age
}

// Route implements Message.
func (m *Hello) Route() Route { return m.up(KindHello) }

func (m *Hello) fields(c *codec) {
	m.Session.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Stamp)
	number(c, &m.NeighbourLimit)
	m.Beat.fields(c)
	number(c, &m.Lag)
	number(c, &m.Pace)
	c.flags(&m.Favoured, &m.Retires)
	m.Saved.fields(c)
	c.name(&m.Version)
	number(c, &m.Rules)
	m.Roots.fields(c)
	c.flags(&m.Long)
	c.fill(m.Long, m.Cleared.longest())
	m.age.note(c)
	number(c, &m.Millis)
	number(c, &m.Process)
	number(c, &m.Loop)
	c.rootsVersion(&m.Cleared)
}

// LatestRoots returns the version of the latest list that the manager has learned.
func (m *Hello) LatestRoots() RootsVersion { return m.Roots.Has.Later(m.Cleared) }

// Commit names an entry of the roots' log that has been saved.
type Commit struct {
	Lineage, Term, Index uint64
}

func (m *Commit) fields(c *codec) {
	number(c, &m.Lineage)
	number(c, &m.Term)
	number(c, &m.Index)
}

// Beat names one heartbeat to one root.
type Beat struct {
	Root   uint8 // its place in the manager's list
	Number uint64
	Long   bool // the Hello and its answer are padded to the longest length; each codes this at its end
}

func (b *Beat) fields(c *codec) {
	number(c, &b.Root)
	number(c, &b.Number)
}

// Welcome is a root's answer to a Hello.
type Welcome struct {
	Session
	Leader lease.Fence
	Stamp  clock.Time

	Beat          // the Hello's
	Follower bool // it does not lead, and answers only so that the way to it can be measured
	Alert    bool // leases are running out for lack of a manager, so one that is short of CPU should put off its sharing
	Relieves bool // the Hello said Retires, and successors are coming

	Saved Commit // the latest, from a leader
	Wall  uint64 // the time by a leader's roots, in the seconds that epochs count; 0 if it is unknown

	Millis int64 // the time on a leader's clock for bills

	TestLength bool // rosters or summaries are going missing, so some Hellos are to be Long

	Misdated uint64 // a higher epoch that the leader's recovery has replaced, or 0
}

// WallFor returns the time by which Fence.Misdated is to judge an epoch. One that the recovery has replaced never comes to lie in the past.
func (m *Welcome) WallFor(epoch uint64) uint64 { return wallFor(epoch, m.Wall, m.Misdated) }

func wallFor(epoch, wall, misdated uint64) uint64 {
	if epoch != 0 && epoch == misdated {
		return epoch - 1
	}
	return wall
}

// Route implements Message.
func (m *Welcome) Route() Route { return m.down(KindWelcome) }

func (m *Welcome) fields(c *codec) {
	m.Session.fields(c)
	c.fence(&m.Leader)
	number(c, &m.Stamp)
	m.Beat.fields(c)
	c.flags(&m.Follower, &m.Alert, &m.Relieves)
	m.Saved.fields(c)
	number(c, &m.Wall)
	number(c, &m.Millis)
	c.flags(&m.Long, &m.TestLength)
	c.fill(m.Long, 0)
	number(c, &m.Misdated)
}
