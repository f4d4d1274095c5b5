package manager

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// crowd plays the root and the nodes of enclaves that each take a whole turn to serve.
type crowd struct {
	*desk
	offers []wire.Offer
}

func newCrowd(enclaves int) *crowd {
	c := &crowd{desk: newInheritingDesk(0)}
	for e := range enclaves {
		tenure := c.tenure
		tenure.Enclave = fmt.Sprint(e)
		c.offers = append(c.offers, wire.Offer{Tenure: tenure, Level: 4})
		c.offerEach(e, 100)
		members := make([]wire.Member, turnGrants)
		for i := range members {
			members[i] = wire.Member{Node: fmt.Sprint(e, "-", i), Addr: somewhere, Joined: 1, Floor: 1200, Range: datasheet.Range{Min: 1200, Max: 3100}}
		}
		c.hear(&wire.Roster{Tenure: tenure, Page: wire.Page{Version: 2, Total: turnGrants}, Members: members})
		for _, m := range members {
			c.hear(&wire.Report{Node: m.Node, Run: 1, Fence: tenure.Fence, Clock: c.now, Want: 3100})
		}
	}
	for range 20 {
		c.step()
		for e := range enclaves {
			c.offerEach(e, 100)
		}
	}
	c.hear(&wire.Welcome{Session: c.tenure.Session})
	return c
}

// offerEach offers an enclave that much for each node, and confirms all renewals.
func (c *crowd) offerEach(enclave int, headroom power.Watts) {
	o := &c.offers[enclave]
	o.Seq, o.Headroom, o.Confirmed = o.Seq+1, headroom*turnGrants, c.summary.Renewal
	o.Level = 1 + water.Level(headroom)/1900
	c.hear(o)
}

// served takes a turn, and returns the enclaves whose nodes got grants.
func (c *crowd) served() (enclaves []string) {
	c.grants = nil
	c.step()
	for _, g := range c.grants {
		enclaves = append(enclaves, g.Enclave)
	}
	return slices.Compact(enclaves)
}

func TestTheLargestChangesAreSentFirstAndTheRestAtTheirLatest(t *testing.T) {
	c := newCrowd(3)
	for e, headroom := range []power.Watts{200, 900, 500} {
		c.offerEach(e, headroom)
	}
	order := c.served()
	c.offerEach(0, 300)
	order = slices.Concat(order, c.served(), c.served())
	if last := c.granted().Headroom; !slices.Equal(order, []string{"1", "2", "0"}) || last < 250 {
		t.Errorf("served %v, the last with %v", order, last)
	}
}

func TestNoEnclaveWaitsForGood(t *testing.T) {
	c := newCrowd(2)
	c.offerEach(0, 150)
	for turn := range power.Watts(longestQueue/tick + 2) {
		c.offerEach(1, 200+100*turn)
		if slices.Contains(c.served(), "0") {
			return
		}
	}
	t.Error("larger changes kept a small one waiting")
}

// sends counts a manager's messages to nodes.
type sends int

func (s *sends) Send(_ netip.AddrPort, m wire.Message) {
	if m.Route().To == wire.RoleNode {
		*s++
	}
}

func TestALateManagerCallsItsSilentNodesInTurns(t *testing.T) {
	c, sent := newCrowd(3), sends(0)
	c.out, c.now = &sent, c.now.Add(2*time.Second)
	for turn := 1; turn <= 3; turn++ {
		if c.lateness.beat(latest); int(sent) != (turn-1)*turnGrants {
			t.Fatalf("%d calls before turn %d", sent, turn)
		}
		c.step()
	}
	if sent != 3*turnGrants {
		t.Errorf("%d of %d nodes were called", sent, 3*turnGrants)
	}
}

func TestLargeChangesDoNotWaitForSmallOnesInOtherEnclaves(t *testing.T) {
	c := newCrowd(3)
	for _, e := range c.enclaves {
		for place, n := range e.members {
			target := n.lease.Offer() - 1
			if place < turnGrants/2 {
				target = 0
			}
			n.lease.Lower(target)
			n.queue(c.now)
		}
	}
	c.grants = nil
	c.backlog.serve(c.now)
	if len(c.grants) < turnGrants || slices.ContainsFunc(c.grants, func(g wire.Grant) bool { return g.Headroom > 0 }) {
		t.Errorf("a turn of %d grants was not filled with the large cuts", len(c.grants))
	}
}

func TestOnlyLongTurnsLeaveSomeOfASwingsPassesForLater(t *testing.T) {
	for _, late := range []bool{false, true} {
		c := newCrowd(lateLooks/turnGrants + 2)
		if c.pacer.strain = burst + slowest/2; late {
			c.lateness.beat(2 * longestQueue)
		}
		for _, e := range c.enclaves {
			e.wakeAll()
		}
		if sharedAll := c.share(c.now.Add(sweep)); sharedAll == late {
			t.Errorf("under a pace, with long turns %v, a turn made all its passes: %v", late, sharedAll)
		}
	}
}
