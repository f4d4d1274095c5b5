package estimate

import (
	"math/rand/v2"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

var (
	busy   = wire.Belief{Want: 2950, Peak: 3000}
	dip    = wire.Belief{Want: 1500, Peak: 3000, Dip: true}
	timing = named("ideal").Timing
)

// crew is a job with its nodes' beliefs. It asks for their wants only when Advance says so.
type crew struct {
	Job
	device  datasheet.Timing
	now     clock.Time
	beliefs []wire.Belief
	places  []Place
	wants   []power.Watts
}

func newCrew(nodes int, t datasheet.Timing) *crew {
	c := &crew{Job: Job{Nodes: nodes}, device: t, now: clock.Time(time.Hour), places: make([]Place, nodes)}
	for range nodes {
		c.beliefs, c.wants = append(c.beliefs, busy), append(c.wants, busy.Want)
	}
	return c
}

func (c *crew) wait(d time.Duration) {
	for end := c.now.Add(d); ; {
		changed, next := c.Advance(c.now)
		for i := 0; changed && i < c.Nodes; i++ {
			c.wants[i] = c.Want(c.now, c.places[i], c.beliefs[i])
		}
		if c.now == end {
			return
		}
		c.now = min(next, end)
	}
}

func (c *crew) report(node int, b wire.Belief) {
	c.Hear(c.now, &c.places[node], c.beliefs[node], b, c.device)
	c.beliefs[node], c.wants[node] = b, c.Want(c.now, c.places[node], b)
}

// turn has the nodes from first up to end report in order, one every gap.
func (c *crew) turn(first, end int, gap time.Duration, to wire.Belief) {
	for node := first; node < end; node++ {
		c.report(node, to)
		c.wait(gap)
	}
}

// cycle has all nodes dip once, and then work.
func (c *crew) cycle(gap, dipFor, workFor time.Duration) {
	c.turn(0, c.Nodes, gap, dip)
	c.wait(dipFor - time.Duration(c.Nodes)*gap)
	c.turn(0, c.Nodes, gap, busy)
	c.wait(workFor - time.Duration(c.Nodes)*gap)
}

func (c *crew) isCut(node int) bool { return c.wants[node] <= dip.Want+300 }

func TestNodesFollowAQuorumUntilTheirOwnReadingsAreDue(t *testing.T) {
	c := newCrew(30, timing)
	if c.turn(0, quorum-1, time.Millisecond, dip); c.wants[29] != busy.Want {
		t.Errorf("followed too few, to %v", c.wants[29])
	}
	if c.turn(quorum-1, 20, time.Millisecond, dip); !c.isCut(29) || c.wants[29] < dip.Want {
		t.Errorf("followed the fall to %v", c.wants[29])
	}
	if c.wait(time.Second); c.wants[29] != busy.Want {
		t.Errorf("a node that did not fall is still held to %v", c.wants[29])
	}
	if c.turn(0, quorum, time.Millisecond, busy); c.wants[19] != dip.Want {
		t.Errorf("followed too few in a first rise, to %v", c.wants[19])
	}
	if c.turn(quorum, 8, time.Millisecond, busy); c.wants[29] != busy.Want || c.wants[19] != dip.Peak {
		t.Errorf("after the rise they want %v and %v", c.wants[29], c.wants[19])
	}
}

func TestFalseAlarmsDoNotAddUpToAQuorum(t *testing.T) {
	c := newCrew(30, timing)
	c.turn(0, 30, time.Millisecond, dip)
	c.wait(time.Second)
	for node := range 20 {
		c.turn(node, node+1, 10*time.Millisecond, busy)
		if c.wants[29] != dip.Want {
			t.Fatalf("after %d false alarms a node wants %v", node+1, c.wants[29])
		}
		c.turn(node, node+1, 10*time.Millisecond, dip)
	}
}

func TestPartsOfAJobThatTakeTurnsToDipDoNotFollowEachOther(t *testing.T) {
	c := newCrew(30, timing)
	for turn := range 8 {
		first, other := turn%2*15, (turn+1)%2*15
		if c.turn(first, first+15, time.Millisecond, dip); turn >= 3 && c.isCut(other) {
			t.Errorf("in dip %d a node that stays busy is cut to %v", turn+1, c.wants[other])
		}
		c.wait(5 * time.Second)
		c.turn(first, first+15, time.Millisecond, busy)
		c.wait(5 * time.Second)
	}
}

func TestNodesThatDipEachByThemselvesDoNotFollow(t *testing.T) {
	c, random, misled := newCrew(30, timing), rand.New(rand.NewPCG(1, 0)), 0
	const reports = 5000
	for range reports {
		node := random.IntN(c.Nodes)
		c.turn(node, node+1, 15*time.Millisecond, []wire.Belief{dip, busy, busy}[random.IntN(3)])
		for i, b := range c.beliefs {
			if c.wants[i] != b.Want {
				misled++
			}
		}
	}
	if share := float64(misled) / float64(reports*c.Nodes); share > 0.02 {
		t.Errorf("nodes were misled for %.1f%% of the time", 100*share)
	}
}

func TestALateNodeFollowsAsLateAsItFellBefore(t *testing.T) {
	const gap = 20 * time.Millisecond
	c := newCrew(30, timing)
	c.cycle(gap, time.Second, 5*time.Second)
	if c.turn(0, 20, gap, dip); c.wants[29] != busy.Want {
		t.Errorf("200 ms before it falls, the last node is cut to %v", c.wants[29])
	}
	if c.turn(20, 29, gap, dip); !c.isCut(29) {
		t.Errorf("as it falls, it still wants %v", c.wants[29])
	}
}

func TestARegularTurnIsForetoldAndAnIrregularOneIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		lengths  []int // ms
		foretold bool
	}{
		"regular":   {[]int{500, 500, 500, 500}, true},
		"irregular": {[]int{300, 700, 400, 600}, false},
	} {
		j := newCrew(10, timing)
		for _, ms := range c.lengths {
			length := time.Duration(ms) * time.Millisecond
			j.cycle(0, length, length)
		}
		j.turn(0, 10, 0, dip)
		if j.wait(400 * time.Millisecond); j.wants[0] != dip.Want {
			t.Errorf("%s: well before the rise a node wants %v", name, j.wants[0])
		}
		if j.wait(90 * time.Millisecond); (j.wants[0] == dip.Peak) != c.foretold {
			t.Errorf("%s: just before the rise it wants %v", name, j.wants[0])
		}
		j.wait(10 * time.Millisecond)
		j.turn(0, 10, 0, busy)
		if j.wait(490 * time.Millisecond); j.isCut(0) != c.foretold {
			t.Errorf("%s: just before the fall it wants %v", name, j.wants[0])
		}
		if j.wait(200 * time.Millisecond); j.wants[0] != busy.Want {
			t.Errorf("%s: the fall did not come, and it still wants %v", name, j.wants[0])
		}
	}
}
