package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

// The cuts that make room for the higher floors are still settling when the successor comes, so it takes n3 and n4 almost to their old floors.
func TestFloorsThatRiseWhileATakeoverHasCutTheirNodesDoNotMoveARamp(t *testing.T) {
	for gap := 200 * time.Millisecond; gap < 1500*time.Millisecond; gap += 200 * time.Millisecond {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			bmc, _ := datasheet.Named("bmc")
			s := newScriptOn(t, bmc, 3, 3400)
			s.demand(50, 1900, 1900, 1900)
			s.enforce(floorOf("n[1,3]", lowest+600))
			s.wait(12 * time.Second)
			s.enforce(slowRamp)
			s.demandSlowRise(func() {
				s.save(floorOf("n4", lowest+700))
				s.wait(gap)
				s.save(floorOf("n[1,3]", lowest))
				s.wait(90 * time.Millisecond)
				s.managerFor(s.node(4)).down()
			})
		})
	}
}

// withRaisedFloors returns a cluster under a slow ramp that holds all nodes under their wants. n1 and n2 have floors of 1.9 kW.
func withRaisedFloors(t *testing.T, device string) *script {
	s := underSlowRamp(t, device, 4000, 1900, 1900, 1900, 1900)
	s.enforce(floorOf("n[1-2]", lowest+700))
	s.save(capOf(9000))
	s.wait(5 * time.Second)
	return s
}

func TestAChangeOfFloorsCountsOnceOnARampThoughItsManagerIsReplaced(t *testing.T) {
	unreached := map[string]func(*script) []*process{
		"the roots": func(s *script) []*process { return processesOf(s.roots) },
		"its nodes": func(s *script) []*process { return processesOf(s.world.nodes) },
	}
	for name, peers := range unreached {
		for _, device := range []string{"bmc", "ideal", "inband"} {
			t.Run(fmt.Sprint("it does not reach ", name, " on ", device), func(t *testing.T) {
				s := withRaisedFloors(t, device)
				replaced := s.managerFor(s.node(1))
				s.demandDrawBack(func() {
					s.demandSlowRise(func() {
						s.lose(s.between([]*process{replaced}, peers(s), true))
						s.save(floorOf("n[1-2]", lowest))
					})
				})
				if s.managerFor(s.node(1)) == replaced {
					t.Error("the manager was not replaced")
				}
			})
		}
	}
}

// The successor could release the node before it may grant anything, and the next enclave would see the old floor too.
func TestTheFloorOfANodeThatMovesInATakeoverCountsOnceOnARamp(t *testing.T) {
	s := withRaisedFloors(t, "inband")
	before := s.draw()
	s.save(moveOf("n1", "e002"))
	s.wait(450 * time.Millisecond)
	s.managerFor(s.node(1)).down()
	s.save(floorOf("n1", lowest))
	if s.wait(8 * time.Second); s.draw() > before+300 || s.draw() < before-100 {
		t.Errorf("the draw went from %v to %v", before, s.draw())
	}
}

// All of e001's nodes are leaving, so it has no offer. The ramp still counts their watts.
func TestFloorsThatRiseInAMergeDoNotMoveARamp(t *testing.T) {
	s := underSlowRamp(t, "bmc", 4000, 1900, 1900, 1900, 1900)
	s.save(capOf(9000))
	before := s.draw()
	s.save(state.Request{Kind: state.MergeEnclaves, Names: []string{"e001"}, To: "e002"})
	s.wait(100 * time.Millisecond)
	s.save(floorOf("n[1-2]", lowest+700))
	if s.wait(10 * time.Second); s.draw() > before+300 || s.draw() < before-100 {
		t.Errorf("the draw went from %v to %v", before, s.draw())
	}
}

// Only the log can tell the next leader which floors the last one had counted. With stalled disks, the log lags behind what managers have heard.
func TestAChangeOfFloorsCountsOnceOnARampThoughTheLeaderAndTheManagerAreReplaced(t *testing.T) {
	troubles := map[string]func(s *script, manager *process){
		"no other trouble": func(*script, *process) {},
		"roots unreached":  func(s *script, m *process) { s.lose(s.between([]*process{m}, processesOf(s.roots), true)) },
		"nodes unreached":  func(s *script, m *process) { s.lose(s.between([]*process{m}, processesOf(s.world.nodes), true)) },
	}
	changes := map[int]state.Request{1: floorOf("n[1-2]", lowest), 3: floorOf("n[3-4]", lowest+500)} // by their first nodes
	timings := []struct {
		device  string
		gap     time.Duration
		stalled bool
	}{{"ideal", 0, false}, {"inband", 2 * time.Millisecond, false}, {"inband", 120 * time.Millisecond, true}, {"bmc", 30 * time.Millisecond, true}, {"bmc", 120 * time.Millisecond, false}}
	for name, trouble := range troubles {
		for first, change := range changes {
			for _, timing := range timings {
				t.Run(fmt.Sprint(name, ", floors of ", change.Watts, ", ", timing), func(t *testing.T) {
					s := withRaisedFloors(t, timing.device)
					replaced := s.managerFor(s.node(first))
					s.demandDrawBack(func() {
						s.demandSlowRise(func() {
							trouble(s, replaced)
							s.save(change)
							s.killLeaderAnd(replaced, timing.gap, timing.stalled)
						})
					})
				})
			}
		}
	}
}

// killLeaderAnd waits first. If stalled is set, nothing that the leader proposes meanwhile is saved.
func (s *script) killLeaderAnd(manager *process, after time.Duration, stalled bool) {
	leader := s.leader()
	for _, r := range s.roots {
		if stalled {
			r.stalls++
			s.lasting(after+time.Millisecond, func() { r.stalls-- })
		}
	}
	s.wait(after)
	leader.down()
	manager.down()
}

func TestSlowNodesKeepTheirDrawUnderARampWhenTheirFloorsAreLowered(t *testing.T) {
	for wait := range 4 {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			bmc, _ := datasheet.Named("bmc")
			s := newScriptOn(t, bmc, 3, 6100)
			s.demand(1300, 1300, 1300, 1300)
			s.enforce(floorOf("n[1-2]", lowest+1000))
			s.wait(time.Duration(12+2*wait) * time.Second)
			s.enforce(state.Request{Kind: state.SetRamp, Ramp: 90})
			s.wait(3 * time.Second)
			before := s.draw()
			s.save(floorOf("n[1-2]", lowest))
			if s.wait(14 * time.Second); s.draw() < before-4*12 {
				t.Errorf("the draw fell from %v to %v", before, s.draw())
			}
		})
	}
}
