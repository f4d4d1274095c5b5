package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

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
