package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// newRealScript is newScript on nodes of three parts, which draw 1.5 kW as they boot. The cap leaves them 3 kW above that.
func newRealScript(t *testing.T) (*script, *realNode) {
	t.Helper()
	const boot = 1500
	l := tinyLayout("n", 3, 3, 2, 2, 4*boot+3000)
	sheet := sheetOfParts(datasheet.Sheet{Range: usualRange, Device: datasheet.Ideal})
	l.sheets, l.real = slices.Repeat([]datasheet.Sheet{sheet}, len(l.nodes)), map[int]realLayout{}
	for i := range 4 {
		l.real[i] = realLayout{partCount: 3, bootDraw: boot}
	}
	sheet.Boot = boot
	l.genesis.Types = []state.NodeType{{Nodes: l.genesis.Nodes, Sheet: sheet}}
	s := newScriptIn(t, l)
	return s, s.node(1).real
}

// hangAtDeadline has the guard hang just as it would write the floor, and be killed just before its watchdog
// would fire. It returns once the lease has been over for as long as that can keep the node above its floor.
func (s *script) hangAtDeadline(r *realNode) {
	s.t.Helper()
	r.ambush = func() {
		r.hang()
		s.after(r.watchdog.firesAt.Sub(s.now)-time.Millisecond, func() {
			r.feedWatchdog()
			r.endGuard()
			r.harm()
		})
	}
	s.until("the lease runs out", r.lapsed)
	if s.wait(1500 * time.Millisecond); r.booting || r.limits() <= r.setting.Floor {
		s.t.Fatalf("its parts are limited to %d W, so nothing lingers", r.limits())
	}
}

func TestASilentNodesWattsWaitForItsWatchdog(t *testing.T) {
	s, r := newRealScript(t)
	s.isolate(r.self())
	s.hangAtDeadline(r)
	s.until("it is down", func() bool { return r.booting })
	s.until("its neighbour has more", func() bool { return s.node(2).limit() > 2400 })
	s.finish()
}

func TestALoweringIsNotEnforcedUntilASilentEnclavesWatchdogsHaveFired(t *testing.T) {
	s, r := newRealScript(t)
	s.lose(s.between(processesOf(s.managers), processesOf(s.roots), false))
	revision := s.save(state.Request{Kind: state.SetCap, Watts: s.log.state.Floors()})
	if s.hangAtDeadline(r); s.log.state.Enforced(revision) {
		t.Fatal("it is called enforced")
	}
	s.until("it is enforced", func() bool { return s.log.state.Enforced(revision) })
	s.finish()
}

func TestASuccessorWaitsForTheWatchdogOfANodeThatItHears(t *testing.T) {
	s, r := newRealScript(t)
	s.lose(traffic(nil, r.self(), wire.KindGrant))
	s.after(3*time.Second, func() { s.crashManager(r.node) })
	s.hangAtDeadline(r)
	s.finish()
}

func TestAnAcknowledgedCutIsEnforcedBeforeAWatchdogCouldFire(t *testing.T) {
	s, _ := newRealScript(t)
	began := s.now
	if s.enforce(state.Request{Kind: state.SetCap, Watts: s.log.state.Floors()}); s.now.Sub(began) > 500*time.Millisecond {
		t.Errorf("it took %v", s.now.Sub(began))
	}
}

func TestANodeThatRebootsWithALeaseIsServedAgain(t *testing.T) {
	s, r := newRealScript(t)
	s.reboot(r, "someone says so")
	s.after(time.Second, r.startGuard)
	s.until("it has its share", func() bool { return r.limit() > 2200 })
	s.finish()
}

func TestAGuardThatIsStoppedLeavesItsNodeUpAtItsFloor(t *testing.T) {
	s, r := newRealScript(t)
	s.stopGuard(r)
	if s.until("it has stopped", func() bool { return r.guard == nil }); r.limits() > r.setting.Floor {
		t.Errorf("its parts are limited to %d W", r.limits())
	}
	if s.finish(); r.boots != 1 {
		t.Error("it has rebooted")
	}
}
