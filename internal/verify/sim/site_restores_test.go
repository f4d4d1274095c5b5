package sim

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func (s *siteScript) eastLeaves() {
	s.east.ask(state.Request{Kind: state.LeaveSite})
	s.until("the hall has left", func() bool { return s.east.log.state.Tie == nil })
}

func (s *siteScript) restoreSiteAndWait(backup []byte) {
	s.restore(backup, siteCap)
	s.wait(3 * time.Second)
	s.ask(state.Request{Kind: state.ConfirmLimits})
	s.ask(state.Request{Kind: state.ConfirmTokens})
	s.wait(25 * time.Second)
}

func TestARestoredSiteLendsAgainThoughAHallHasLeft(t *testing.T) {
	for _, when := range []string{"before the backup", "after it"} {
		t.Run(when, func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			backup := s.log.state.Snapshot()
			if s.eastLeaves(); when == "before the backup" {
				backup = s.log.state.Snapshot()
			}
			if s.restoreSiteAndWait(backup); !s.eastsTerms().Left || !s.west.has(siteCap-hallBase) {
				t.Fatalf("the site has %+v, or lends nothing", s.eastsTerms())
			}
			s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
			s.until("it has joined again", func() bool { return !s.eastsTerms().Left && s.eastsTerms().Settled })
		})
	}
}

func TestARestoredSiteWaitsForAHallThatHasGoneBackOnItsLeaving(t *testing.T) {
	for name, request := range map[string]state.Request{
		"a higher cap": {Kind: state.SetCap, Watts: hallBase + 1},
		"forced":       {Kind: state.LeaveSite, Force: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteScript(t, "ideal", 0)
			s.west.ask(state.Request{Kind: state.SetCap, Watts: hallBase})
			s.eastLeaves()
			s.east.ask(request)
			if s.restoreSiteAndWait(s.log.state.Snapshot()); !s.log.state.Recovering {
				t.Fatal("the site has taken the hall's word")
			}
		})
	}
}

func TestSiteFollowsAHallsRestoreOnOtherRootsOnlyOnceThatJoins(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	before := s.log.state.Enclave(s.east.name).Manager
	for _, r := range s.east.roots {
		r.equip = func(c *root.Config) { c.Roots = func() wire.RootSums { return wire.RootSums{2} } }
	}
	if s.restoreEast(s.east.log.state.Snapshot()); s.log.state.Enclave(s.east.name).Manager != before {
		t.Fatal("what may be a rehearsal has deposed the silent hall")
	}
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	s.until("it has its base", func() bool { return s.east.has(hallBase) })
}

func TestTheRestoreOfAHallThatHasLeftIsNoStranger(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.partWithWatchedNode()
	s.east.restore(s.east.log.state.Snapshot(), hallBase)
	s.wait(20 * time.Second)
	for _, kind := range confirmations {
		s.east.ask(state.Request{Kind: kind})
	}
	for range 10 {
		if s.wait(time.Second); s.leader().root.View(s.leader().now()).Stranger != "" {
			t.Fatal("the site warns of an uncounted cluster")
		}
	}
}

func TestAHallThatJoinsAgainDoesNotBlameTheSiteForItsOldTicket(t *testing.T) {
	s, complained := newSiteScript(t, "ideal", 0), false
	old := s.east.log.state.Tie.Declared
	s.lose(func(from, _ *process, m wire.Message) bool {
		summary, ok := m.(*wire.HallSummary)
		if !ok || from.w != s.east.world {
			return false
		}
		unusable := summary.Terms.Declared == old
		complained = complained || !unusable && summary.Unanswered
		return unusable
	})
	s.wait(10 * time.Second)
	s.east.ask(state.Request{Kind: state.JoinSite, Ticket: s.ticket(s.east.name)})
	if s.wait(5 * time.Second); complained || s.east.log.state.Tie.Unanswered {
		t.Fatal("the hall has asked for another leader of the site, or has no answer")
	}
}

// moveEast makes the hall's pings name other roots.
func (s *siteScript) moveEast(roots wire.RootSums) (undo func()) {
	return s.lose(func(from, _ *process, m wire.Message) bool {
		ping, isPing := m.(*wire.HallPing)
		if !isPing || from.w != s.east.world {
			return false
		}
		if moved, leader := *ping, s.leader(); leader != nil {
			moved.Roots = roots
			leader.root.Receive(leader.now(), from.addr, &moved)
		}
		return true
	})
}

func TestARestoredSiteFollowsNoRehearsalThatItHearsFirst(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	backup := s.log.state.Snapshot()
	s.east.restore(s.east.log.state.Snapshot(), hallBase)
	s.moveEast(wire.RootSums{2})
	s.restoreEast(s.east.genesis.Backup)
	if s.restoreSiteAndWait(backup); !s.log.state.Enclave(s.east.name).Hall.Unheard() {
		t.Fatal("the rehearsal speaks for the hall")
	}
}

func TestARestoredSiteHearsAHallThatHasMovedSinceItLeft(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.eastLeaves()
	undo := s.moveEast(wire.RootSums{1, 2})
	s.wait(3 * time.Second)
	undo()
	s.moveEast(wire.RootSums{0, 2})
	s.wait(3 * time.Second)
	if s.restoreSiteAndWait(s.log.state.Snapshot()); s.log.state.Recovering {
		t.Fatal("the site still waits")
	}
}
