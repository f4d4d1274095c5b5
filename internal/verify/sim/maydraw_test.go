package sim

import (
	"testing"
	"time"

	"wattlease/internal/root/state"
)

// demandEastWaitsForTest has two of east's devices caught, and then asks east for a change that has no room for them.
func (s *siteScript) demandEastWaitsForTest(r state.Request) {
	s.t.Helper()
	stuck := s.east.world.nodes[:2]
	mend := []func(){s.east.disobey(stuck[0]), s.east.disobey(stuck[1])}
	s.wait(15 * time.Second)
	for _, n := range stuck {
		s.setDemand(n, lowest)
	}
	s.wait(30 * time.Second)
	q := s.east.ask(r)
	enforced := func() bool {
		return q.answered && q.result.Refusal == nil && s.east.log.state.Enforced(q.result.Revision)
	}
	if s.await(30*time.Second, enforced) {
		s.t.Fatal("it is called enforced")
	}
	for i, n := range stuck {
		mend[i]()
		s.setDemand(n, highest)
	}
	if !s.await(20*time.Second, enforced) {
		s.t.Fatal("it still waits once the devices have been tested")
	}
}

func TestALeavingWaitsWhileItsBaseHasNoRoomForAQuarantine(t *testing.T) {
	newSiteScript(t, "inband", 0).demandEastWaitsForTest(state.Request{Kind: state.LeaveSite})
}

func TestAJoiningWaitsWhileItsSiteHasNoRoomForAQuarantine(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	s.eastLeaves()
	s.enforce(state.Request{Kind: state.SetCap, Watts: 2*hallBase + 1000})
	s.demandEastWaitsForTest(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
}

func TestAJoiningWhoseLoanCoversAQuarantineIsEnforced(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	s.eastLeaves()
	s.east.ask(state.Request{Kind: state.SetCap, Watts: 3*lowest + highest})
	stuck := s.east.world.nodes[0]
	s.east.disobey(stuck)
	s.wait(15 * time.Second)
	s.setDemand(stuck, lowest)
	s.wait(30 * time.Second)
	q := s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.until("it has joined", func() bool { return q.answered && s.east.log.state.Enforced(q.result.Revision) })
	if !s.east.log.state.Node(stuck.name).OnTrial {
		t.Error("the joining has ended the quarantine")
	}
}

func TestARestoredSiteLendsThoughAQuarantinePassesABase(t *testing.T) {
	s := newSiteScript(t, "inband", 0)
	stuck := s.east.world.nodes[0]
	s.east.disobey(stuck)
	s.wait(15 * time.Second)
	s.setDemand(stuck, lowest)
	s.wait(30 * time.Second)
	s.restoreSiteAndWait(s.log.state.Snapshot())
	if site := s.log.state; site.Recovering || site.Enclave(s.west.name).Offer == 0 || site.Enclave(s.east.name).Hall.Untested() == 0 {
		t.Errorf("the site lends nothing, or has forgotten the quarantine in %+v", s.eastsTerms())
	}
}
