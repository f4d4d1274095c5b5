package wire

import (
	"net/netip"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Announce tells the roots where a node that hears from no manager can be called.
type Announce struct {
	Node     string
	Serial   uint64
	Orphaned bool // its grants have stopped
	OnTrial  bool // as in Report
	Untried  bool // this run has never been OnTrial
	Passed   bool // its device has passed a test since it was last OnTrial
	Retiring bool // its guard waits for Probe.Counted before it lifts the limits
	Hardware datasheet.Hardware
	Floor    power.Watts // the highest floor that its device has, or may come to have with no new grant
	Version  string      // of its program, for people

	Overdrawn, Within bool   // as in Reading, for a machine that has no manager to tell
	Run               uint64 // as in Report
	Echo              uint64 // that of the Probe which it answers, or 0

	Doubted uint64 // the epoch of a call that it will follow only if one of its roots has that epoch, or 0

	Served bool // this run has had a grant, so it has answered at its node's address on record
	// Unmoved says that this machine has not changed its agent's port, so one that is on record at another port may be another machine.
	Unmoved bool

	Unrecorded bool // its guard is Ungated or has a Boost, and this run has yet to hear Probe.Recorded

	Kept power.Watts // as Floor, of the settings that have no deadline; 0 for none

	Roots   RootsQuery
	Cleared RootsVersion // of a later list than Roots.Has, which an edit of its cluster file has cleared; otherwise zero
	Proof   uint64       // as in the later of those two lists

	Followed uint64 // the epoch in its lease.Memory, or 0

	Clock clock.Time // as in Report

	Rules Rules // the newest that its agent knows

	age age
}

// Route implements Message.
func (m *Announce) Route() Route { return Route{KindAnnounce, RoleNode, RoleRoot, m.Node, m.Serial, 0} }

func (m *Announce) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.flags(&m.Orphaned, &m.Hardware.Flag, &m.Overdrawn, &m.Within, &m.Served, &m.Unmoved, &m.OnTrial, &m.Untried, &m.Retiring, &m.Passed)
	number(c, &m.Hardware.ID)
	c.settings(&m.Hardware.Range)
	c.timing(&m.Hardware.Timing)
	c.float(&m.Hardware.Error)
	c.float(&m.Hardware.Bias)
	c.watts(&m.Floor)
	c.name(&m.Version)
	number(c, &m.Run)
	number(c, &m.Echo)
	number(c, &m.Doubted)
	c.watts(&m.Kept)
	number(c, &m.Hardware.Mode)
	m.Roots.fields(c)
	number(c, &m.Followed)
	number(c, &m.Clock)
	m.age.note(c)
	number(c, &m.Rules)
	c.flags(&m.Hardware.Untold, &m.Hardware.Ungated, &m.Unrecorded)
	c.watts(&m.Hardware.Boost)
	c.rootsVersion(&m.Cleared)
	number(c, &m.Proof)
}

// Probe asks a node that is said to be off, or seems to have moved, for an Announce. It also answers a doubt about an epoch.
type Probe struct {
	Node   string
	Serial uint64
	Copy   bool   // another machine has its ID, so the run that Echo names is to take another
	Echo   uint64 // comes back in the answer, to tell that from a late announcement
	Epoch  uint64 // the Announce.Doubted that it answers, which is this root's epoch; otherwise 0

	TellRoots bool // the roots have changed, so it is to announce itself to those that it knows, and not to the sender
	Fall      bool // no lease covers the setting that the run which Echo names has kept, so it is to go to its floor
	Counted   bool // the run which Echo names is Retiring, and there is room for its highest setting
	OnTrial   bool // the run which Echo names is to take over the quarantine that is on record
	Recorded  bool // the roots have all that the run which Echo names says of its hardware
}

// Route implements Message.
func (m *Probe) Route() Route { return Route{KindProbe, RoleRoot, RoleNode, m.Node, m.Serial, 0} }

func (m *Probe) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.flags(&m.Copy, &m.TellRoots, &m.Fall, &m.Counted, &m.OnTrial, &m.Recorded)
	number(c, &m.Echo)
	number(c, &m.Epoch)
}

// Call asks a node to adopt a fence and to report to the caller.
type Call struct {
	Node   string
	Serial uint64
	Fence  lease.Fence
	Timing datasheet.Timing // as in Grant
	Wall   uint64           // as in the manager's newest Welcome
	Root   netip.AddrPort   // the manager's leader, as its cluster file lists it; invalid if it knows none

	QuickTags bool // the caller knows them; package seal sets it

	Joined uint64 // as in Member, so it changes in a move but not in a takeover

	Misdated uint64 // as in that Welcome

	Roots RootsVersion // of the caller's list, and at least of the fence's epoch; zero from a manager of 0.6.0
}

// WallFor is as for a Welcome.
func (m *Call) WallFor(epoch uint64) uint64 { return wallFor(epoch, m.Wall, m.Misdated) }

// Route implements Message.
func (m *Call) Route() Route { return Route{KindCall, RoleManager, RoleNode, m.Node, m.Serial, 0} }

func (m *Call) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	c.fence(&m.Fence)
	c.timing(&m.Timing)
	number(c, &m.Wall)
	c.addr(&m.Root)
	c.flags(&m.QuickTags)
	number(c, &m.Joined)
	number(c, &m.Misdated)
	c.rootsVersion(&m.Roots)
}
