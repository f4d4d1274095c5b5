package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// These tests hold the checker itself to the edges of what it excuses.

// The roots cannot know of the new floor when the acknowledgement from before the refit frees the old one.
func TestARefittedMachinesFloorIsOwedOnceItIsHeard(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	s.enforce(floorOf("n1", 2500))
	deliverProgress := s.hold(traffic(nil, nil, wire.KindProgress))
	s.save(floorOf("n1", lowest))
	s.wait(time.Second)
	s.powerDown(n)
	sheet, id, reconnect := n.sheet, n.id, s.isolate(n.self())
	sheet.Max++
	s.reinstall(n, sheet, 2000)
	n.unpowered, s.changed = false, true
	n.start()
	s.wait(100 * time.Millisecond)
	if !s.watched(n.self()).counted || n.id != id {
		t.Fatal("the new floor was not covered by the old")
	}
	deliverProgress()
	s.until("the old floor is freed", func() bool { return reservedUnder(s.log.state, "n1") == lowest })
	reconnect()
	s.until("the new floor counts", func() bool { return s.watched(n.self()).counted })
}

func TestALoweringWaitsOnlyWhileSilentNodesLeaveItNoRoom(t *testing.T) {
	const floors, before, lowered = 4000, 9000, 5000
	for name, c := range map[string]struct {
		stuck             power.Watts
		from, until, want time.Duration
	}{
		"they leave room":           {1000, 0, 20 * time.Second, loweringLimit},
		"they leave none for 8 s":   {1001, 0, 8 * time.Second, 8*time.Second + loweringLimit},
		"they fall silent too late": {1001, 6 * time.Second, 20 * time.Second, loweringLimit},
	} {
		w := &world{universe: newUniverse(1)}
		l := watchedLimit{needed: floors, saved: []savedLimit{{limit: before}, {limit: lowered}}}
		for ; w.now.Sub(0) < 20*time.Second; w.run(time.Second) {
			if l.stuck = 0; c.from <= w.now.Sub(0) && w.now.Sub(0) < c.until {
				l.stuck = c.stuck
			}
			l.waitForRoom(w, 0, func() {})
			if inForce := l.inForce(w.now, loweringLimit) == lowered; inForce != (w.now.Sub(0) >= c.want) {
				t.Errorf("%s: after %v, the lowering is in force: %v", name, w.now.Sub(0), inForce)
			}
		}
	}
}

// bootUnheardBesideTwin switches n1 off and on, and powers it up out of reach. It returns once the roots have forgotten that machine.
// A twin was heard meanwhile, and has been silent since.
func (s *script) bootUnheardBesideTwin() (n *watchedNode, reconnect, reconnectTwin func()) {
	n, twin := s.watched(s.node(1).self()), s.spare()
	s.powerDown(n.node)
	s.wait(10 * time.Second)
	release := s.lose(traffic(nil, nil, wire.KindProgress))
	s.save(state.Request{Kind: state.NodesOff, Nodes: "n1"})
	twin.name = "n1"
	s.powerUp(twin)
	s.until("the twin is counted", func() bool { return s.watched(twin.self()).counted })
	reconnect, reconnectTwin = s.isolate(n.self()), s.isolate(twin.self())
	s.save(state.Request{Kind: state.NodesOn, Nodes: "n1"})
	n.unpowered, s.changed = false, true
	n.start()
	s.until("the first machine is counted", func() bool { return n.counted })
	release()
	s.until("it is forgotten", func() bool { return s.log.state.Node("n1").Hardware == nil })
	return n, reconnect, reconnectTwin
}

func TestAForgottenMachineIsOwedItsFloorUntilAnotherIsHeardFirst(t *testing.T) {
	s := newScript(t, 3, 4000)
	n, reconnect, reconnectTwin := s.bootUnheardBesideTwin()
	if s.wait(time.Second); !n.counted || reservedUnder(s.log.state, "n1") != 2*lowest {
		t.Errorf("it is counted: %v, and %v is reserved for the two", n.counted, reservedUnder(s.log.state, "n1"))
	}
	reconnectTwin()
	s.until("the twin has the node's floor", func() bool { return !n.counted })
	reconnect()
	s.until("both are counted", func() bool { return s.bothCounted(n.node, s.spare()) })
}

func TestTheCheckerSeesAForgottenMachinesFloorFreed(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.bootUnheardBesideTwin()
	s.log.state.Node("n1").Reserved--
	s.changed = true
	if s.check(); s.failure == nil || s.failure.Check != "cap" {
		t.Errorf("the failure is %v", s.failure)
	}
	s.failure = nil
}

func TestUnusedWattsHideNoLaterFailureOfASeed(t *testing.T) {
	for _, want := range []string{"reuse", "cap"} {
		s := &storm{checker: &checker{world: &world{universe: newUniverse(1)}}}
		s.playsOn = true
		s.missWatts("a node is short")
		if want == "cap" {
			s.after(time.Second, func() { s.fail("cap", "the settings pass it") })
		}
		s.run(2 * time.Second)
		var failure *Failure
		if s.conclude(&failure); failure == nil || failure.Check != want {
			t.Errorf("the seed ends with %v, not with a failure of %s", failure, want)
		}
	}
}
