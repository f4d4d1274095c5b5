package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/placement"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// View is what the leader knows beyond the replicated state.
type View struct {
	Level    water.Level
	Lag      time.Duration  // between it and a third of the managers, as in wire.Hello
	Ramping  bool           // the ramp holds nodes under their wants
	Clocks   consensus.Time // zero unless a majority's have been heard
	Managers []placement.ManagerView
	Enclaves []EnclaveView // in the state's order

	Listened *time.Duration // how long ago a recovery last listened for machines, if one has under this leader
}

// EnclaveView describes an enclave as its manager last reported it.
type EnclaveView struct {
	Name      string
	Answering bool // if not, Totals are old or zero
	Totals    wire.Totals

	AwaitsUpgrade bool // it has real nodes, and managers are up, but all are too old to serve it
}

// View returns the leader's view, or an empty one if this replica does not lead.
func (r *Root) View(now clock.Time) (v View) {
	l := r.leader
	if l == nil {
		return v
	}
	v.Level, v.Ramping = l.books.Cap().Level(), l.ramp.binds
	v.Clocks, _ = r.clocks()
	if l.recovery.lasted != 0 {
		v.Listened = new(now.Sub(l.recovery.lasted))
	}
	v.Lag, v.Managers = l.placer.UsualLag(), l.placer.View(now)
	for _, e := range l.enclaves {
		v.Enclaves = append(v.Enclaves, EnclaveView{e.Name, e.heardLately(now), e.tenure.summary.Totals.AtMost(e.Sums().Floors + e.Held), e.Guarded && l.placer.AllTooOld()})
	}
	return v
}

// CircuitLevel returns the level at which a circuit's own limit would hold its nodes back, or
// water.Top. It binds if that is under the machine's level and those of the circuits around it.
func (r *Root) CircuitLevel(saved *state.Circuit) water.Level {
	if r.leader == nil {
		return water.Top
	}
	c := r.leader.books.Circuit(saved)
	if c != nil && c.Shared() {
		return c.Level()
	}
	if len(saved.Parts) == 1 {
		p := saved.Parts[0]
		if n := r.leader.byName[p.Enclave.Name].lines[p.ID]; n != nil && n.use.Part != wire.Whole {
			return n.use.Level
		}
	}
	return water.Top
}
