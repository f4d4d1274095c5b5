package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func (s *siteScript) eastsTerms() wire.HallTerms { return s.log.state.Enclave(s.east.name).Hall.Terms }

// partWithWatchedNode lets east leave while n1 is only watched.
func (s *siteScript) partWithWatchedNode() {
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "watch"})
	s.until("the site knows of the node", func() bool { return s.eastsTerms().Watched == 1 })
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("the hall has left", func() bool { return s.east.log.state.HasParted() })
	s.wait(5 * time.Second)
}

func TestANodeCountsAsCappedOnlyOnceItsSensorShowsThat(t *testing.T) {
	for _, device := range []string{"ideal", "inband", "bmc"} {
		t.Run(device, func(t *testing.T) {
			s := newSiteScript(t, device, 0)
			s.partWithWatchedNode()
			s.east.disobey(s.east.world.nodes[0])
			q := s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
			s.await(15*time.Second, func() bool {
				if q.answered && s.east.log.state.Enforced(q.result.Revision) || s.eastsTerms().Watched == 0 {
					t.Fatal("the hall or the site takes the node for capped")
				}
				return false
			})
		})
	}
}

func TestAHallThatHasLeftStillTellsOfItsWatchedNodeAfterARestore(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	s.restoreEast(s.east.log.state.Snapshot())
	if terms := s.eastsTerms(); !terms.Left || terms.Watched != 1 || !s.east.has(hallBase) {
		t.Fatalf("the site has %+v, or the cluster does not use its cap", terms)
	}
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
	s.until("the site knows that it is capped", func() bool { return s.eastsTerms().Watched == 0 && s.east.log.state.Tie == nil })
}

func TestABackupOfAHallThatHadLeftEndsNoLaterJoining(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	backup := s.east.log.state.Snapshot()
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.until("it has joined", func() bool { return !s.eastsTerms().Left && s.eastsTerms().Settled })
	if s.restoreEast(backup); s.eastsTerms().Left || s.east.log.state.Tie != nil {
		t.Fatal("the site has taken the old leaving, or the cluster goes on telling of it")
	}
}

func (s *siteScript) restoreEast(backup []byte) {
	s.east.restore(backup, hallBase)
	s.wait(20 * time.Second)
	for _, kind := range confirmations {
		s.east.ask(state.Request{Kind: kind})
	}
	s.wait(15 * time.Second)
}

func TestARestoredHallDoesNotComplainOfASiteThatItHasNotAsked(t *testing.T) {
	s, complained := newSiteScript(t, "ideal", 0), false
	s.lose(func(_, _ *process, m wire.Message) bool {
		summary, ok := m.(*wire.HallSummary)
		complained = complained || ok && summary.Unanswered
		return false
	})
	if s.restoreEast(s.east.log.state.Snapshot()); complained || s.east.log.state.Tie.Base.Watts == 0 {
		t.Fatal("the hall has asked for another leader of the site, or has no base")
	}
}

func TestASiteLendsAgainAfterItAndAHallThatHadLeftWereRestored(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	s.restoreEast(s.east.log.state.Snapshot())
	s.restore(s.log.state.Snapshot(), siteCap)
	s.wait(20 * time.Second)
	for _, kind := range confirmations {
		s.ask(state.Request{Kind: kind})
	}
	s.until("the site's recovery is over", func() bool { return !s.log.state.Recovering })
}

func TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks(t *testing.T) {
	t.Run("as it left", func(t *testing.T) { copyAHallThatHasLeft(t, false) })
	t.Run("after its own restore", func(t *testing.T) { copyAHallThatHasLeft(t, true) })
}

func copyAHallThatHasLeft(t *testing.T, restored bool) {
	s, copysCap := newSiteScript(t, "ideal", 0), 4*highest
	if s.partWithWatchedNode(); restored {
		s.restoreEast(s.east.log.state.Snapshot())
		copysCap = hallBase
	}
	before, other := s.log.state.Enclave(s.east.name).Manager, s.copyOfEast()
	(&storm{checker: &checker{world: other}}).restore(s.east.log.state.Snapshot(), copysCap)
	other.nodes[0].start()
	s.wait(20 * time.Second)
	for _, kind := range confirmations {
		other.ask(state.Request{Kind: kind})
	}
	if s.await(30*time.Second, func() bool { return s.log.state.Enclave(s.east.name).Manager != before }) || other.log.state.Recovering {
		t.Fatal("the rehearsal has not ended its recovery, or has deposed the hall's leader")
	}
}

func TestAWatchedNodeThatIsOffIsNotTakenForCapped(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	s.east.powerDown(s.east.world.nodes[0])
	s.wait(20 * time.Second)
	s.east.ask(state.Request{Kind: state.NodesOff, Nodes: "n1"})
	s.until("it is off", func() bool { return s.east.log.state.OffNode("n1") != nil })
	if s.wait(5 * time.Second); s.eastsTerms().Watched != 1 {
		t.Fatal("the hall's last word is that no node is watched")
	}
}

func TestTheLastWordOfAHallThatHasLeftHasNoGuessedFloors(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	heal := s.lose(s.between(processesOf(s.east.world.nodes[1:]), append(processesOf(s.east.roots), processesOf(s.east.managers)...), false))
	s.restoreEast(s.east.log.state.Snapshot())
	s.east.ask(state.Request{Kind: state.SetHardware, Nodes: "n1", Mode: "simulate"})
	s.wait(10 * time.Second)
	heal()
	s.until("the hall says no more", func() bool { return s.east.log.state.Tie == nil })
	if floors := s.eastsTerms().Floors; floors > hallBase {
		t.Fatalf("the site keeps floors of %v", floors)
	}
}

func TestAHallThatLeftWithAWatchedNodeJoinsAgainAtOnce(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	if s.wait(2 * time.Second); s.eastsTerms().Left {
		t.Fatal("the site turns it away")
	}
}

// The site makes such a hall wait until its earlier self has been silent, and each election would begin that wait anew.
func TestASiteKeepsItsLeaderWhileAHallThatLeftUnheardJoinsAgain(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	ticket, leader := s.east.log.state.Tie.Ticket, s.leader()
	heal := s.lose(s.site.link(s.east))
	s.east.ask(state.Request{Kind: state.LeaveSite, Force: true})
	s.until("east has left", func() bool { return s.east.log.state.Tie == nil })
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: &ticket})
	heal()
	s.until("east has joined", func() bool {
		if s.leader() != leader {
			t.Fatal("the site's leader has stepped down")
		}
		return s.east.log.state.Bound()
	})
}

func TestALateSummaryUndoesNoLeavingAtTheSitesNextLeader(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	var late wire.HallSummary
	var from *process
	s.lose(func(sender, _ *process, m wire.Message) bool {
		if summary, is := m.(*wire.HallSummary); is && from == nil && summary.Hall == s.east.name {
			late, from = *summary, sender
			late.Summary.Uses = nil
		}
		return false
	})
	s.wait(time.Second)
	s.eastLeaves()
	s.leader().down()
	s.wait(2 * time.Second)
	leader := s.leader()
	leader.do(func() { leader.root.Receive(leader.now(), from.addr, &late) })
	if s.wait(time.Second); !s.eastsTerms().Left {
		t.Fatal("the site has forgotten that the hall has left")
	}
}

// The site reserves only the base, so the cap must go there, whatever a recovery has guessed.
func TestAForcedLeavingOverGuessedFloorsKeepsToTheBaseAndWaits(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.lose(s.site.link(s.east))
	heal := s.lose(s.between(processesOf(s.east.world.nodes[1:]), append(processesOf(s.east.roots), processesOf(s.east.managers)...), false))
	s.restoreEast(s.east.log.state.Snapshot())
	s.askOf(s.east, state.Request{Kind: state.SetFeed, Watts: 4 * highest})
	s.askOf(s.east, state.Request{Kind: state.SetCap, Watts: 4 * highest})
	leaving := s.askOf(s.east, state.Request{Kind: state.LeaveSite, Force: true}).Revision
	if own := s.east.log.state; s.isEnforcedIn(s.east, leaving) || own.Cap != hallBase || own.Floors() <= own.Cap {
		t.Fatalf("it is called enforced, or the cap is %v over floors of %v", own.Cap, own.Floors())
	}
	heal()
	s.until("the leaving is enforced", func() bool { return s.east.log.state.Enforced(leaving) })
}
