package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// Held watts leave the ramp when their nodes are heard, and stay in the offer for a moment more.
// Each case replaces the manager near that moment, and stalls some processes. A stalled leader is replaced too.
func TestUnderARampATakeoverAsHeldNodesReturnMakesNoJump(t *testing.T) {
	inband, _ := datasheet.Named("inband")
	for draw := range uint64(200) {
		t.Run(fmt.Sprint(draw), func(t *testing.T) {
			random := rand.New(rand.NewPCG(draw, 1))
			millis := func(least, most int) time.Duration {
				return time.Duration(least+random.IntN(most-least+1)) * time.Millisecond
			}
			l, sheet := tinyLayout("n", 3, 1, 1, 4, 10000), datasheet.Sheet{Range: usualRange, Device: inband}
			l.genesis.Device, l.sheets = inband, slices.Repeat([]datasheet.Sheet{sheet}, len(l.nodes))
			sheet.Hold = datasheet.NeverReclaim
			l.genesis.Types = []state.NodeType{{Nodes: "n[1-4]", Sheet: sheet}}
			s := newScriptIn(t, l)
			s.demandEverywhere(2500)
			s.wait(2 * time.Second)
			s.enforce(state.Request{Kind: state.SetRamp, Ramp: 7500})
			s.wait(millis(1000, 2000))
			stall := func(length time.Duration, group []*process) {
				for _, p := range group {
					if p.up {
						s.lasting(length, p.pause())
					}
				}
			}
			groups := [][]*process{processesOf(s.world.nodes[:2]), processesOf(s.world.nodes[2:4]), processesOf(s.managers), {s.leader().self()}}
			stall(7*time.Second, groups[0])
			s.wait(6500 * time.Millisecond)
			for range random.IntN(5) {
				group, at, length := groups[random.IntN(len(groups))], millis(0, 1500), millis(50, 400)
				s.after(at, func() { stall(length, group) })
			}
			s.wait(millis(480, 800))
			s.lasting(millis(10, 600), s.managers[0].self().down())
			s.watchUntil(s.seconds()+3, func() {
				if s.draw() > 8500 {
					t.Fatalf("the draw rose from 7.4kW to %v", s.draw())
				}
			})
		})
	}
}
