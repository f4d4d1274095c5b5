package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A rack of n2 and n3 gains n1. Its new limit just fits what the three have, most of which is in e001.
// By their ranges e001 must give watts to e002, and its cuts are lost.
func TestACircuitThatGetsOtherNodesStaysUnderALimitThatItFits(t *testing.T) {
	s := wiredScript(t, rack("n[2-3]", 2, 1000), 1900, 1900, 1900, 0)
	s.wait(3 * time.Second)
	settings := func() (sum int64) {
		for _, n := range s.world.nodes[:3] {
			sum += int64(n.limit())
		}
		return sum
	}
	wider := state.ListedCircuit{Name: "rack", Nodes: "n[1-3]", Limit: 3*lowest + 2900}
	if settings() > int64(wider.Limit) {
		t.Fatalf("the nodes have %d W before the import", settings())
	}
	s.lose(cutsTo(s.node(1)))
	s.save(state.Request{Kind: state.ImportCircuits, Circuits: []state.ListedCircuit{wider}})
	if s.await(5*time.Second, func() bool { return settings() > int64(wider.Limit) }) {
		t.Errorf("the nodes have %d W under a limit of %v", settings(), wider.Limit)
	}
	s.finish()
}

// newScriptOfPagedOffers has one enclave, in which each node has as many circuits of its own as it may.
func newScriptOfPagedOffers(t *testing.T, size int) *script {
	t.Helper()
	s := newScriptIn(t, tinyLayout("n", 3, 1, 1, size, power.Watts(size)*highest))
	wiring := state.Request{Kind: state.ImportCircuits}
	for i := range size * state.MaxDepth {
		wiring.Circuits = append(wiring.Circuits, state.ListedCircuit{Name: fmt.Sprintf("c%03d", i), Nodes: fmt.Sprint("n", 1+i%size), Limit: highest})
	}
	s.enforce(wiring)
	s.wait(time.Second)
	return s
}

func TestAnOldPageDoesNotStandInForOneWithACut(t *testing.T) {
	s := newScriptOfPagedOffers(t, 24)
	s.lose(func(_, _ *process, m wire.Message) bool {
		offer, ok := m.(*wire.Offer)
		return ok && offer.First == 0
	})
	s.save(state.Request{Kind: state.SetLimit, Name: s.log.state.Enclaves[0].Parts[0].Circuit.Name, Watts: lowest})
	s.finish()
}

func TestLossCostsAnEnclaveWithManyCircuitsNoLease(t *testing.T) {
	s := newScriptOfPagedOffers(t, 96)
	s.rule(&rule{match: traffic(nil, nil, wire.KindOffer), loss: 0.3})
	s.keepLeases(8 * time.Second)
}

// Until its manager has the new roster, an enclave's summaries leave out the wants of the part that has ended.
func TestRemovingASharedCircuitCutsNobody(t *testing.T) {
	s := wiredScript(t, rack("n[1-4]", 4, 6000))
	before := s.settings()
	s.after(200*time.Millisecond, s.hold(traffic(nil, nil, wire.KindRoster)))
	s.save(state.Request{Kind: state.RemoveCircuit, Name: "rack"})
	if s.await(time.Second, func() bool { return s.settings() < before-100 }) {
		t.Errorf("the settings fell from %v to %v", before, s.settings())
	}
}
