package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

// The hung nodes' watts stay in their enclaves' offers, so they must stay on the ramp until they are freed.
func TestUnderARampAHoldCostsOtherNodesNothing(t *testing.T) {
	for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.Hold(10 * time.Second)} {
		t.Run(fmt.Sprint(hold), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", hold)
			s.wait(longWait)
			s.enforce(slowRamp)
			s.wait(2 * time.Second)
			before := s.node(2).limit()
			s.lose(s.between([]*process{s.node(1).self()}, processesOf(s.managers), false))
			s.watchUntil(s.seconds()+20, func() {
				if now := s.node(2).limit(); now < before-80 || now > before+200 {
					t.Fatalf("a neighbour's setting went from %v to %v", before, now)
				}
			})
		})
	}
}

// The whole offer came off the ramp while no manager ran, and the next leader must know that the cut-off node's hold is no part of what is left.
func TestUnderARampAHoldThatOutlastedItsManagerSurvivesAnElection(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.SetRamp, Ramp: 3000})
	reconnect := s.isolate(s.node(1).self())
	s.after(longWait, s.killAll(processesOf(s.managers)))
	s.wait(2 * longWait)
	before := s.draw()
	s.leader().down()
	if s.wait(4 * time.Second); s.draw() < before {
		t.Errorf("the draw fell from %v to %v", before, s.draw())
	}
	before = s.draw()
	reconnect()
	if s.wait(4 * time.Second); s.draw() > before+400 {
		t.Errorf("the draw rose from %v to %v", before, s.draw())
	}
}

func TestUnderARampAHoldComesOffOnlyOnceThroughTwoTakeovers(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.SetRamp, Ramp: 3000})
	reconnect := s.isolate(s.node(1).self())
	s.after(longWait, s.killAll(processesOf(s.managers)))
	s.wait(longWait + 25*time.Second)
	s.killAll(processesOf(s.managers))()
	s.leader().down()
	s.wait(8 * time.Second)
	before := s.draw()
	reconnect()
	if s.wait(4 * time.Second); s.draw() < before || s.draw() > before+400 {
		t.Errorf("the draw went from %v to %v", before, s.draw())
	}
}

func TestUnderARampHeldNodesThatReturnCutOthersOnlyToAnEvenShare(t *testing.T) {
	for name, fault := range map[string]func(*process) func(){"killed": (*process).down, "paused": (*process).pause} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
			quick, _ := datasheet.Named("inband")
			s.enforce(state.Request{Kind: state.SetHardware, Nodes: "n[1-4]", Device: &quick})
			s.wait(longWait)
			s.enforce(state.Request{Kind: state.SetRamp, Ramp: 6000})
			s.wait(2 * time.Second)
			even := (s.node(2).limit() + lowest) / 2
			s.lasting(7*time.Second, fault(s.node(1).self()))
			s.lasting(7*time.Second, fault(s.node(3).self()))
			s.watchUntil(s.seconds()+14, func() {
				if now := s.node(2).limit(); now < even-200 {
					t.Fatalf("a neighbour has %v, where an even share is %v", now, even)
				}
			})
		})
	}
}
