package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// slowToObey has the longest write and settle, and a sensor that plays no part.
var slowToObey = datasheet.Device{
	Timing: datasheet.Timing{Write: datasheet.MaxWrite, Settle: datasheet.MaxSettle, Sample: datasheet.Ideal.Sample},
	Sensor: datasheet.Ideal.Sensor,
}

// keepLeases lets time pass, and fails if a lease runs out.
func (s *script) keepLeases(d time.Duration) {
	s.t.Helper()
	lapsed := s.await(d, func() bool { return slices.ContainsFunc(s.world.nodes, (*node).lapsed) })
	if s.verdict(); lapsed {
		s.t.Fatalf("a lease ran out: %s", s.potentials())
	}
}

// cutFirstNode returns as a cut lands on n1, whose watts the other nodes want.
func (s *script) cutFirstNode() *node {
	n := s.node(1)
	s.wait(3 * time.Second)
	s.setDemand(n, lowest)
	s.until("the cut lands", func() bool { return n.limit() < lowest+200 })
	return n
}

func TestATakeoverDuringALoweringCostsSlowNodesNoLease(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 4000)
	s.wait(3 * time.Second)
	s.managerFor(s.node(1)).down()
	s.save(capOf(3000))
	s.keepLeases(700 * time.Millisecond)
	s.save(capOf(2000))
	s.keepLeases(6 * time.Second)
}

// Each offer is lower than the cuts that have landed when it comes.
func TestATakeoverUnderAFallingOfferCostsSlowNodesNoLease(t *testing.T) {
	atEachPhase(t, func(t *testing.T, phase time.Duration) {
		s := newScriptOn(t, slowToObey, 3, 4000)
		s.wait(3*time.Second + phase)
		s.managerFor(s.node(1)).down()
		for headroom := power.Watts(3800); headroom > 1000; headroom -= 200 {
			s.save(capOf(headroom))
			s.keepLeases(200 * time.Millisecond)
		}
		s.keepLeases(3 * time.Second)
	})
}

// The devices are never idle, so each of the successor's grants waits behind a write, and
// fast clocks leave the least time.
func TestATakeoverAmongQueuedCutsCostsSlowNodesNoLease(t *testing.T) {
	for cutsBefore := range 2 {
		t.Run(fmt.Sprint("after ", cutsBefore), func(t *testing.T) {
			atEachPhase(t, func(t *testing.T, phase time.Duration) {
				s := newScriptOn(t, slowToObey, 3, 4000)
				s.node(1).self().setDrift(maxDrift)
				s.node(2).self().setDrift(maxDrift)
				s.wait(3025*time.Millisecond + phase)
				for i := range 14 {
					if i == cutsBefore {
						s.managerFor(s.node(1)).down()
					}
					s.save(capOf(power.Watts(3800 - 200*i)))
					s.keepLeases(450 * time.Millisecond)
				}
			})
		})
	}
}

// The grants all come at once. The first is a cut that would run out before the last had landed.
func TestCutsThatWereHeldUpCostASlowNodeNoLease(t *testing.T) {
	atEachPhase(t, func(t *testing.T, phase time.Duration) {
		s := newScriptOn(t, slowToObey, 3, 4000)
		s.node(1).self().setDrift(maxDrift)
		s.wait(3*time.Second + phase)
		deliver := s.hold(traffic(nil, s.node(1).self(), wire.KindGrant))
		s.after(2*time.Second-slowToObey.Write, deliver)
		s.save(capOf(3000))
		s.keepLeases(300 * time.Millisecond)
		s.save(capOf(2000))
		s.keepLeases(6 * time.Second)
	})
}

func TestARestartOfItsAgentCostsASlowNodeNoLease(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 4000)
	for range 8 { // at every point between two renewals
		s.keepLeases(4*time.Second + 50*time.Millisecond)
		s.restart(s.node(1).self())
		s.save(capOf(s.log.state.Cap - 4*lowest - 300))
	}
}

func TestARestartedAgentFreesNoWattsThatAreSettling(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 4000)
	s.restart(s.cutFirstNode().self())
	s.finish()
}

func TestASuccessorTakesNoClaimFromAnAgentThatIsUnsure(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 4000)
	n := s.cutFirstNode()
	s.managerFor(n).down()
	s.restart(n.self())
	s.finish()
}

// A cold start keeps to an even share of normal priority, of which low jobs get nothing.
func TestASilentNodeDoesNotKeepLowJobsAtTheirFloorsAfterAColdStart(t *testing.T) {
	s := newScriptOn(t, slowToObey, 3, 0)
	s.startJob("n[1-4]", power.Low)
	s.isolate(s.node(1).self())
	s.wait(5 * time.Second)
	s.save(capOf(4000))
	s.until("n3 has its share", func() bool { return s.node(3).limit() > lowest+1000 })
}
