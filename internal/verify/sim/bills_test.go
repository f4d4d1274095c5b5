package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func (s *script) startNamed(name, nodes string) {
	s.t.Helper()
	s.save(state.Request{Kind: state.StartJob, Name: name, Nodes: nodes, Priority: power.Normal})
}

func (s *script) endJob(name string) {
	s.t.Helper()
	s.save(state.Request{Kind: state.EndJob, Name: name})
}

func (s *script) checkBills() {
	s.t.Helper()
	s.demandBills()
	s.verdict()
}

// The node misses the end of one job, which the roots then forget. It hears of the next, and never that the first is void.
func TestAMissedEndDoesNotHalveTheNextJobsEnergy(t *testing.T) {
	for name, removed := range map[string]bool{"the node is removed": true, "the node is told at last": false} {
		t.Run(name, func(t *testing.T) {
			l := tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000)
			l.snapshotAfter = 1
			s := newScriptIn(t, l)
			s.startNamed("first", "n1")
			s.wait(2 * time.Second)
			lift := s.lose(traffic(nil, nil, wire.KindStays))
			s.endJob("first")
			for range 20 { // so that the end is in every root's snapshot
				s.save(capOf(4000))
			}
			for _, r := range s.roots {
				s.restart(&r.process)
			}
			s.startNamed("next", "n1")
			s.wait(3 * time.Second)
			s.endJob("next")
			liftVoid := s.lose(func(_, _ *process, m wire.Message) bool {
				stays, ok := m.(*wire.Stays)
				return ok && slices.ContainsFunc(stays.List, func(s wire.NodeStay) bool { return s.Void })
			})
			lift()
			s.wait(5 * time.Second)
			if removed {
				s.save(state.Request{Kind: state.RemoveNodes, Nodes: "n1"})
				s.until("the node is removed", func() bool { return s.log.state.Node("n1") == nil })
			}
			liftVoid()
			s.checkBills()
			next := s.stays[1].job
			if r := s.bestRecords()[next]; (r.Sums.Gap > 0) != removed {
				t.Errorf("the record has %+v", r.Sums)
			}
		})
	}
}

func TestJobsThatTrulyShareANodeGetWholeRecordsSoonAfterTheirEnds(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.startNamed("long", "n1")
	s.wait(20 * time.Second)
	s.startNamed("short", "n1")
	s.wait(20 * time.Second)
	s.endJob("short")
	s.wait(4 * time.Second)
	short := s.stays[1].job
	for _, r := range s.leader().archive {
		if r.Key == short && r.Sums.Gap > 0 {
			t.Errorf("a record has %+v", r.Sums)
		}
	}
	if _, found := s.bestRecords()[short]; !found {
		t.Error("there is no record")
	}
	s.checkBills()
}

// The tally of each job waits for word of all the others' ends, and one grant has room for only some.
func TestManyJobsThatEndTogetherOnOneNodeAllGetWholeRecords(t *testing.T) {
	s := newScript(t, 3, 4000)
	for job := range 3 * wire.MostStays {
		s.startNamed(fmt.Sprint("job", job), "n1")
		s.wait(time.Second)
	}
	s.checkBills()
}
