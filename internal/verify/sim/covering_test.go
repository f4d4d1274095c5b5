package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

var coveringSeeds = flag.Int("covering-seeds", 12, "how many cases TestCoveringAHungMachineUnderFaults draws")

const roomForBoth = 4*lowest + 7200

func TestAHeldNodeThatRebootsAtAnotherAddressGetsWattsIfBothMachinesFit(t *testing.T) {
	for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting} {
		t.Run(hold.String(), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", hold)
			s.enforce(state.Request{Kind: state.SetCap, Watts: roomForBoth})
			s.replace(s.node(1))
			if got := s.node(1).limit(); got < lowest+900 {
				t.Fatalf("the node has %v", got)
			}
			s.demandNear("the reserve for both", reservedUnder(s.log.state, "n1"), lowest+highest)
			s.save(spareIsOff)
			s.demandNear("the reserve for one", reservedUnder(s.log.state, "n1"), lowest)
		})
	}
}

// The checker holds the hung machine's setting against the cap throughout.
func TestAHungMachineStaysReservedOnceASecondHasItsLease(t *testing.T) {
	s, twin := newHungScript(t)
	s.enforce(state.Request{Kind: state.SetCap, Watts: roomForBoth})
	s.until("the second machine has watts", func() bool { return twin.limit() > lowest+500 })
	s.wait(longWait)
	s.powerDown(twin) // and an operator takes it for the spare
	for range 4 {
		s.wait(3 * time.Second)
		s.ask(spareIsOff)
	}
	s.wait(longWait)
	s.demandNear("the reserve", reservedUnder(s.log.state, "n1"), lowest+highest)
}

func TestASecondMachineThatIsSaidToBeOffLeavesTheFirstItsHold(t *testing.T) {
	s, twin := newHungScript(t)
	s.enforce(state.Request{Kind: state.SetCap, Watts: roomForBoth})
	s.until("the first machine is covered", func() bool { return s.log.state.Node("n1").Covered })
	s.killAll(processesOf(s.managers)) // so that the node is not released
	s.powerDown(twin)
	s.wait(longWait)
	s.save(spareIsOff)
	if saved := s.log.state.Node("n1"); saved.Hold() == 0 || saved.Reserved < highest {
		t.Errorf("the node is %+v", saved)
	}
}

// Each case begins to cover a hung machine, and has three things happen at drawn moments of that. The checker judges them.
func TestCoveringAHungMachineUnderFaults(t *testing.T) {
	for seed := range uint64(*coveringSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			hold := []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting}[seed%2]
			s := newHoldScript(t, "n[1-4]", hold)
			twin := s.node(4)
			s.powerDown(twin)
			s.wait(longWait)
			s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n4"})
			wake := sync.OnceFunc(s.node(1).hang(forGood, hold))
			s.enforce(state.Request{Kind: state.SetCap, Watts: roomForBoth})
			twin.name, twin.id = "n1", twin.id+100
			s.powerUp(twin)
			s.until("room is asked for", func() bool { n := s.log.state.Node("n1"); return n.Dormant != 0 || n.Reserved == highest })
			events := []func(){
				wake,
				func() { s.lasting(time.Second, s.leader().down()) },
				func() { s.lasting(time.Second, s.managerFor(s.node(2)).down()) },
				func() {
					s.powerDown(twin)
					s.wait(6 * time.Second)
					if s.log.state.Node("n1") != nil { // of a removed node, this would say that both machines are down
						s.ask(spareIsOff)
						s.wait(6 * time.Second)
					}
				},
				func() { s.ask(capOf(4400)) },
				func() { s.ask(moveOf("n1", "e002")) },
				func() { s.ask(state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: 1500}) },
				func() { s.ask(state.Request{Kind: state.RemoveNodes, Nodes: "n1"}) },
			}
			for _, i := range rng.Perm(len(events))[:3] {
				s.wait(time.Duration(rng.Int64N(int64(3*time.Second))) >> rng.IntN(6))
				events[i]()
			}
			s.wait(2 * longWait)
			if s.node(2).limit() < lowest+100 {
				t.Errorf("the others have no watts: %s", s.potentials())
			}
			wake()
			s.wait(longWait)
		})
	}
}
