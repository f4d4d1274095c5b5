package root

import (
	"slices"

	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// View is what the leader knows beyond the replicated state.
type View struct {
	Upgrading bool          // the log is still in an older format
	Settled   time.Duration // since this root was elected, or last handed an enclave to a manager
	Level     water.Level
	Lag       time.Duration  // between it and a third of the managers, as in wire.Hello
	Ramping   bool           // the ramp holds nodes under their wants
	Clocks    consensus.Time // zero unless a majority's have been heard
	Managers  []ManagerView
	Enclaves  []EnclaveView // in the state's order
	Loan      *LoanView     // nil unless the cluster is a hall
	Stranger  string        // a hall that this site has removed, and that still asks it for watts
}

// ManagerView describes one run of a manager.
type ManagerView struct {
	wire.Session
	Further []wire.Session // of its other loops
	Addr    string
	Up      bool

	Slow      bool     // it lags far behind the others
	Unreached []string // some nodes that it misses and another manager reaches

	NeighbourLimit uint64 // see wire.Hello
	Version        string
	Outdated       bool // it lacks the newest wire.Rules
}

// EnclaveView describes an enclave as its manager last reported it.
type EnclaveView struct {
	Name      string
	Answering bool // if not, Totals are old or zero
	Totals    wire.Totals
	Stuck     power.Watts
	Keeping   int // its nodes that do not answer, and keep their settings
	Lapses    Lapses
	Hall      HallView // zero unless the enclave is a hall
}

// View returns the leader's view, or an empty one if this replica does not lead.
func (r *Root) View(now clock.Time) (v View) {
	l := r.leader
	if l == nil {
		return v
	}
	v.Level, v.Ramping = l.cap.Level, l.ramp.binds
	v.Loan, v.Stranger = l.borrower.view(now), l.stranger.view(now)
	v.Clocks, _ = r.clocks()
	v.Upgrading, v.Lag = r.state.Format() < state.Newest, l.placer.Managers.UsualLag()
	for _, m := range l.placer.Managers.Describe(now) {
		h := &m.Hello
		v.Managers = append(v.Managers, ManagerView{h.Session, m.Further, m.Addr.String(), m.Up, m.Slow, m.Unreached, h.NeighbourLimit, h.Version, h.Rules < wire.NewestRules})
	}
	v.Settled = now.Sub(l.elected)
	for _, e := range l.enclaves {
		v.Settled = min(v.Settled, now.Sub(max(e.tenure.offered, l.elected)))
		reported := e.heardLately(now) && e.tenure.summary.Roster != 0 // without a roster, its totals have no node
		v.Enclaves = append(v.Enclaves, EnclaveView{e.Name, reported, e.totals(), e.stuck(), e.silentKeepers(reported), e.tenure.lapses.view(now), e.hallView()})
	}
	return v
}

// totals returns those of the last summary, for the members that the enclave has now.
// Nodes hold nothing as they join or leave, so the difference is in their floors.
func (e *enclave) totals() wire.Totals {
	t := e.tenure.summary.Totals
	if e.Hall != nil {
		return e.hallTotals()
	}
	most, joined := e.floors()+e.Held, e.floors()-t.Floors
	switch {
	case joined > 0:
		t.Setting, t.Want, t.Unmeasured = t.Setting+joined, t.Want+joined, t.Unmeasured+joined
	case joined < 0: // those that have left count in another enclave by now
		t.Setting, t.Want = t.Setting+joined, max(t.Want+joined, 0)
		t.Draw = min(t.Draw, t.Setting+t.Excess)
	}
	return t.AtMost(most)
}

// floors returns the sum of those that its nodes are granted.
func (e *enclave) floors() power.Watts {
	if e.floorSum.roster != e.Roster {
		e.floorSum = floorSum{roster: e.Roster}
		for _, n := range e.Members {
			e.floorSum.watts += n.Published
		}
	}
	return e.floorSum.watts
}

// floorSum is kept until the roster changes.
type floorSum struct {
	roster uint64
	watts  power.Watts
}

// HearsStray reports whether a machine with no lease is the one that was lately heard under its name, or this root cannot tell yet.
func (r *Root) HearsStray(stray state.Stray) bool {
	return r.agents.MayHearStray(stray)
}

// CircuitLevel returns the level at which a circuit's own limit would hold its nodes back, or
// water.Top. It binds if that is under the machine's level and those of the circuits around it.
func (r *Root) CircuitLevel(now clock.Time, saved *state.Circuit) water.Level {
	if r.leader == nil {
		return water.Top
	}
	switch c := r.leader.circuits.known[saved]; {
	case c == nil || !slices.ContainsFunc(c.lines, func(n *line) bool { return n.enclave.heardLately(now) }):
		return water.Top // with no manager, its last level holds nobody
	case c.Shared:
		return c.Level
	case len(c.lines) == 1 && c.lines[0].use.Part != wire.Whole:
		return c.lines[0].use.Level
	}
	return water.Top
}

// Has reports whether a session is that of one of the manager's loops.
func (m ManagerView) Has(s wire.Session) bool { return s == m.Session || slices.Contains(m.Further, s) }
