package manager

import (
	"slices"
	"testing"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestASuccessorCallsAndRenewsBeforeItServesItsOtherEnclaves(t *testing.T) {
	c := newCrowd(4)
	for e := range c.offers {
		c.offerEach(e, 900)
	}
	c.step()
	c.list(2, wire.Member{Floor: 1200})
	if c.step(); c.call.Node != "n1" {
		t.Fatal("the call waited for others' raises")
	}
	if !c.Awaits([]byte("n1")) || c.Awaits([]byte("0-0")) {
		t.Error("the claim would not be read before other reports")
	}
	c.report()
	c.step()
	c.confirm()
	if served := c.served(); !slices.Equal(served, []string{"e", "3"}) {
		t.Errorf("the turn after the root's answer served %v", served)
	}
	if c.Awaits([]byte("n1")) {
		t.Error("a node that has been renewed still goes first")
	}
}

func TestOnlyAManagerThatIsShortOfCPUGivesWayToAFailure(t *testing.T) {
	for name, fail := range map[string]func(*crowd){
		"none":         func(*crowd) {},
		"alert":        func(c *crowd) { c.hear(&wire.Welcome{Session: c.tenure.Session, Alert: true}) },
		"election":     func(c *crowd) { c.welcomed = c.now.Add(-3 * unled) },
		"own takeover": func(c *crowd) { c.list(2, wire.Member{Floor: 1200}) },
	} {
		for _, strained := range []bool{false, true} {
			c := newCrowd(1)
			if strained {
				c.pacer.strain = burst + slowest/8
			}
			fail(c)
			c.offerEach(0, 900)
			if raised := len(c.served()) > 0; raised == (strained && name != "none") {
				t.Errorf("failure: %s; short of CPU: %t; raised its nodes: %t", name, strained, raised)
			}
			c.offerEach(0, 50)
			if len(c.served()) == 0 || c.granted().Headroom >= 100 {
				t.Errorf("failure: %s; short of CPU: %t; a cut waited", name, strained)
			}
		}
	}
}

func TestAManagerGivesWayWhileManyOfItsRenewalsAreLate(t *testing.T) {
	for late, givesWay := range map[int]bool{5: false, 50: true} {
		c := newCrowd(1)
		c.pacer.strain = burst + slowest/8
		for _, n := range c.enclaves[1].members[:late] {
			n.sent.ends = c.now.Add(ampleLease / 2)
			c.hear(&wire.Report{Node: n.Node, Run: 1, Fence: c.tenure.Fence, Clock: c.now, Want: 3100})
		}
		if c.offerEach(0, 900); (len(c.served()) == 0) != givesWay {
			t.Errorf("with %d late, it gave way: %t", late, !givesWay)
		}
	}
}

func TestAManagerSharesAgainOnceNoTakeoverCouldSaveALease(t *testing.T) {
	c := newCrowd(1)
	c.pacer.strain, c.welcomed = burst+slowest/8, c.now.Add(-lease.NodeTerm)
	if c.offerEach(0, 900); len(c.served()) == 0 {
		t.Error("it still gives way")
	}
}

func TestFallingOffersDoNotHoldUpALateManagersRenewals(t *testing.T) {
	c := newCrowd(1)
	c.lateness.beat(latest)
	c.grants, c.now = nil, c.now.Add(tick)
	c.offerEach(0, 90)
	c.hear(&wire.Report{Node: "0-0", Run: 1, Fence: c.tenure.Fence, Clock: c.now, Want: 3100, Renew: true})
	c.StepBehind(c.now)
	if !slices.ContainsFunc(c.grants, func(g wire.Grant) bool { return g.Node == "0-0" && g.Anchor == c.now }) {
		t.Error("the renewal waits for a pass")
	}
}
