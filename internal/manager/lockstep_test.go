package manager

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

func TestAPaceCountsAsACircuitUnlessTheCapLeavesLess(t *testing.T) {
	for level, want := range map[water.Level]wire.Cause{water.Top: wire.ByCircuit, water.TierNormal + 0.1: wire.ByCap} {
		d := newServingDesk(0)
		d.draws(3100, false)
		n := d.members["n1"]
		n.Job, n.JobRange, n.enclave.level = 7, power.JobRange{Lockstep: true}, level
		n.enclave.paces.kept = wire.Paces{{Job: n.jobTag(), Depth: wire.FullDepth / 2}}
		grant := wire.Grant{Cause: n.cause()}
		if n.askInGrant(d.now, &grant); grant.Cause != want {
			t.Errorf("at level %v the cause is %v, and not %v", level, grant.Cause, want)
		}
	}
}

func TestAPaceCountsFromTheLowestSetting(t *testing.T) {
	n := newServingDesk(0).members["n1"]
	n.Job, n.JobRange, n.Floor = 7, power.JobRange{Lockstep: true}, n.Range.Min+600
	n.enclave.paces.kept = wire.Paces{{Job: n.jobTag(), Depth: wire.FullDepth/2 - wire.PaceLead}}
	if got, want := n.usableAtPace(n.Range.Span()), n.Range.Span()/2-600; got != want {
		t.Errorf("the node may use %v, and not %v", got, want)
	}
}
