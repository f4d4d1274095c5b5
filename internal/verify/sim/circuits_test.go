package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// These scripts are the races of circuits. The cap leaves room for every node's highest
// setting, unless one says otherwise, so that only a circuit holds anything back.

const ample = 4 * (highest - lowest)

// rack asks for a circuit of some nodes that are at their lowest floors.
func rack(nodes string, count, headroom power.Watts) state.Request {
	return state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: nodes, Watts: count*lowest + headroom}
}

func (s *script) rackLimit(headroom power.Watts) state.Request {
	return state.Request{Kind: state.SetLimit, Name: "rack", Watts: s.log.state.Circuit("rack").Floors() + headroom}
}

// demand gives the nodes, from n1 on, so many watts above their floors to want.
func (s *script) demand(above ...power.Watts) {
	for i, watts := range above {
		s.setDemand(s.node(i+1), lowest+watts)
	}
}

// wiredScript returns a settled cluster with a rack.
func wiredScript(t *testing.T, circuit state.Request, demands ...power.Watts) *script {
	t.Helper()
	s := newScript(t, 3, ample)
	s.demand(demands...)
	s.enforce(circuit)
	s.wait(time.Second)
	s.settle()
	return s
}

// The roster that says which nodes a new circuit has is lost for longer than a lowering may take.
func TestANewCircuitHoldsThoughItsRosterIsLost(t *testing.T) {
	s := newScript(t, 3, ample)
	s.lose(traffic(nil, nil, wire.KindRoster))
	s.save(rack("n[2-3]", 2, 1000))
	s.finish()
}

// While e001 waits for that roster its offer rises, and its two nodes have been far apart.
// The one that has little may not be raised before the other's cut has landed.
func TestANewCircuitLetsNoRaiseThroughThatWasMadeBeforeItsRoster(t *testing.T) {
	s := newScript(t, 3, 1600)
	s.demand(1900, 1900, 0, 0)
	s.startJob("n1", power.High)
	rosters := s.hold(traffic(nil, nil, wire.KindRoster))
	s.save(rack("n[1-2]", 2, 1000))
	s.save(state.Request{Kind: state.EndJob, Name: "n1"})
	s.save(capOf(ample))
	s.wait(200 * time.Millisecond)
	s.lose(cutsTo(s.node(1)))
	rosters()
	s.finish()
}

// The roster comes, and the offers with the new part do not. The enclave has watts to spare
// under its old offer, which the nodes of the new circuit now want.
func TestANewCircuitHoldsThoughItsOffersAreLost(t *testing.T) {
	s := newScript(t, 3, 2000)
	s.demand(0, 1900, 0, 0)
	s.wait(time.Second)
	s.lose(traffic(nil, nil, wire.KindOffer))
	s.wait(200 * time.Millisecond)
	s.save(rack("n1", 1, 500))
	s.wait(100 * time.Millisecond)
	s.demand(1900, 0)
	s.wait(time.Second)
	if got := s.node(1).limit(); got > lowest+500 {
		t.Errorf("n1 rose to %v in a circuit whose offer has not come", got)
	}
	s.finish()
}

// A circuit is added during a takeover, while n1 keeps a predecessor's grant and does not answer.
func TestANewCircuitCountsWhatNoNodeHasClaimed(t *testing.T) {
	s := newScript(t, 3, ample)
	s.lose(traffic(nil, s.node(1).self(), wire.KindCall))
	s.depose(s.node(1))
	s.wait(100 * time.Millisecond)
	s.save(rack("n[1,3]", 2, 1000))
	s.finish()
}

// The same, but the circuit is there before the takeover, and its watts are wanted in e002.
func TestASuccessorKeepsAPartsWattsForANodeThatHasNotAnswered(t *testing.T) {
	s := wiredScript(t, rack("n[1,3]", 2, 1900), 1900, 0, 0, 0)
	s.lose(traffic(nil, s.node(1).self(), wire.KindCall))
	s.depose(s.node(1))
	s.demand(0, 0, 1900)
	s.finish()
}

// As trap 1, under a circuit. The enclave as a whole has room for all that its nodes hold.
func TestASuccessorDoesNotProlongALostCutInACircuit(t *testing.T) {
	atEachPhase(t, func(t *testing.T, phase time.Duration) {
		s := wiredScript(t, rack("n[1-2]", 2, 2400))
		s.loseCutsAcrossATakeover(s.rackLimit(1600), phase)
	})
}

// A lowering is saved, and every root dies at once. Those that come back must not confirm the old offers.
func TestACircuitsLoweringOutlivesItsLeader(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 3000))
	offers := s.lose(traffic(nil, nil, wire.KindOffer))
	s.save(s.rackLimit(500))
	for _, r := range s.roots {
		s.restart(r.self())
	}
	offers()
	s.lose(traffic(nil, nil, wire.KindSummary))
	s.finish()
}

// The last node of a part moves to the enclave that has the rest of the circuit. It is cut off,
// so it keeps its watts until its lease runs out, and the other node wants them.
func TestAPartKeepsItsWattsUntilItsLastNodeIsReleased(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 1900), 0, 1900, 0, 0)
	s.isolate(s.node(2).self())
	s.demand(0, 0, 1900)
	s.save(moveOf("n2", "e002"))
	s.finish()
}

// A circuit is removed and added again with a lower limit, while its manager has only the old one's offer.
func TestAnOldOfferIsNotTakenForThatOfAPartMadeAgain(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 1900), 0, 1900, 0, 0)
	s.lose(traffic(nil, s.managerFor(s.node(2)), wire.KindOffer))
	s.enforce(state.Request{Kind: state.RemoveCircuit, Name: "rack"})
	s.save(rack("n[2-3]", 2, 400))
	s.finish()
}

// A higher floor fits the cap at once. In its circuit the watts are held by a node that is cut off.
func TestAFloorWaitsForRoomInItsCircuit(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 1900), 0, 1900, 0, 0)
	s.enforce(capOf(2 * ample))
	s.isolate(s.node(2).self())
	s.save(floorOf("n3", lowest+1500))
	s.finish()
}

// e001 has so many parts that its offers take two datagrams. The second, with the part that is
// lowered, is lost.
func TestAnOfferCountsOnlyWithAllItsPages(t *testing.T) {
	s := newScriptOfPagedOffers(t, 24)
	s.settle()
	lost, parts := 0, s.log.state.Enclaves[0].Parts
	s.lose(func(_, _ *process, m wire.Message) bool {
		offer, ok := m.(*wire.Offer)
		if ok && offer.First > 0 {
			lost++
		}
		return ok && offer.First > 0
	})
	s.save(state.Request{Kind: state.SetLimit, Name: parts[len(parts)-1].Circuit.Name, Watts: lowest})
	s.finish()
	if lost == 0 {
		t.Error("no offer had a second page")
	}
}

// A restore loses a lowering. Nothing may be leased under the old limit until an operator has looked.
func TestARestoreLeasesNothingUntilItsCircuitsAreConfirmed(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 3000))
	backup := s.log.state.Snapshot()
	s.enforce(s.rackLimit(500))
	s.restore(backup, 4*lowest+ample)
	s.confirm(state.ConfirmTokens, state.ConfirmLimits)
	s.wait(findingLimit)
	if s.log.state.Recovering || s.node(2).limit() != lowest {
		t.Fatalf("the recovery is not over, or n2 has %v", s.node(2).limit())
	}
	s.finish()
}

// The silent node keeps more than the rack's new ranges add up to, and the rack's limit has room for that.
func TestALooseCircuitTakesNothingForAHungNode(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.KeepSetting)
	s.demand(1900, 1900, 0, 0)
	s.enforce(rack("n[1-2]", 2, ample))
	s.wait(time.Second)
	s.node(1).kill()
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n[1-2]", Max: lowest + 500})
	s.wait(longWait)
	s.demandNear("its neighbour's setting", s.node(2).limit(), lowest+500)
}
