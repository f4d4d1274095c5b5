package manager

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

func TestOnlyAPaceThatKeepsComingBeginsAShortage(t *testing.T) {
	var s shortage
	var p pacer
	beats := func(length, late time.Duration) (lasted bool) {
		for range length / heartbeat {
			p.beat(late)
			s.beat(p.pace())
			lasted = lasted || s.lasts
		}
		return lasted
	}
	const late = 60 * time.Millisecond
	if beats(time.Second, late) || beats(time.Minute, 0) {
		t.Error("one swing began a shortage")
	}
	for range 10 {
		beats(time.Second, late)
		beats(2*time.Second, 0)
	}
	if !s.lasts || p.pace() != 0 {
		t.Errorf("between two of many swings, the shortage lasts: %t, and the pace is %v", s.lasts, p.pace())
	}
	if beats(20*time.Second, 0); s.lasts {
		t.Error("the shortage lasts 20 s after the last swing")
	}
}

// throttled plays the root, and 500 nodes that want more than they get and acknowledge each grant at once.
type throttled struct {
	*desk
	last map[string]wire.Grant
}

const throttledNodes = 500

func newThrottled(timing datasheet.Timing) *throttled {
	c := &throttled{newDeskUnder(900*throttledNodes, 0), map[string]wire.Grant{}}
	members := make([]wire.Member, throttledNodes)
	for i := range members {
		members[i] = wire.Member{Node: fmt.Sprint(i), Addr: somewhere, Joined: 1, Floor: 1200, Range: datasheet.Range{Min: 1200, Max: 3100}, Timing: timing}
		c.last[members[i].Node] = wire.Grant{}
	}
	c.hear(&wire.Roster{Tenure: c.tenure, Page: wire.Page{Version: 2, Total: throttledNodes}, Members: members})
	return c
}

// play lets the offer drift up and down by 60 W a node, with turns so far apart. It returns how many settings changed.
func (c *throttled) play(length, turn time.Duration) (writes int) {
	for i := range length / turn {
		each := 900 + power.Watts(max(i%40-20, 20-i%40))*3
		c.offer.Headroom, c.offer.Level = each*throttledNodes, water.TierNormal+water.Level(each)/1900
		c.confirm()
		for node, g := range c.last {
			c.hear(&wire.Report{Node: node, Run: 1, Fence: c.tenure.Fence, Clock: c.now, Want: 3100, Acked: g.Seq, Holding: g.Headroom, Landed: g.Headroom, Awaits: g.Seq + 1, Renew: true})
		}
		c.grants, c.now = nil, c.now.Add(turn)
		c.Step(c.now)
		for _, g := range c.grants {
			if g.Headroom != c.last[g.Node].Headroom {
				writes++
			}
			c.last[g.Node] = g
		}
	}
	return writes
}

func TestAShortageSavesWritesAfterItsPaceHasFaded(t *testing.T) {
	for name, saves := range map[string]bool{"inband": true, "ideal": false} {
		timing := datasheet.Timing{Sample: 50 * time.Millisecond}
		if saves {
			timing.Settle = 100 * time.Millisecond
		}
		c := newThrottled(timing)
		c.play(time.Second, heartbeat)
		usual := c.play(3200*time.Millisecond, heartbeat)
		c.play(10*time.Second, 3*heartbeat)
		c.play(3*time.Second, heartbeat)
		if pace := c.enclaves[0].pace(); pace != 0 {
			t.Fatalf("%s: the pace is still %v", name, pace)
		}
		if short := c.play(3200*time.Millisecond, heartbeat); (short < usual*2/3) != saves {
			t.Errorf("%s: %d writes in a shortage, and %d before it", name, short, usual)
		}
		c.play(30*time.Second, heartbeat)
		if after := c.play(3200*time.Millisecond, heartbeat); after < usual*4/5 {
			t.Errorf("%s: %d writes after the shortage, and %d before it", name, after, usual)
		}
	}
}
