package estimate

import (
	"testing"
	"time"
)

func TestAJobThatRoseTogetherFollowsItsFirstNodes(t *testing.T) {
	c := newCrew(30, timing)
	c.cycle(time.Millisecond, time.Second, 5*time.Second)
	c.turn(0, 30, time.Millisecond, dip)
	c.wait(400 * time.Millisecond)
	if c.turn(0, quorum, time.Millisecond, busy); c.wants[29] != dip.Peak {
		t.Errorf("the last node wants %v", c.wants[29])
	}
}

func TestOnlyLookoutsKeepTheirMarginsInADip(t *testing.T) {
	c, watching := newCrew(40, timing), dip
	watching.Watch = 100
	for rank := range c.places {
		c.places[rank].Rank = rank
	}
	c.turn(0, 40, time.Millisecond, watching)
	c.wait(time.Second)
	for node, want := range c.wants {
		if kept := want == dip.Want; kept != (node%lookoutPart == 0) || !kept && want != dip.Want-100 {
			t.Errorf("node %d wants %v", node, want)
		}
	}
}

func TestAfterRisesThatCameToNothingANodeIsRaisedInTwoSteps(t *testing.T) {
	c := newCrew(30, timing)
	c.turn(0, 30, time.Millisecond, dip)
	c.wait(time.Second)
	if c.turn(0, 1, time.Millisecond, busy); c.wants[0] != busy.Want {
		t.Errorf("the first rise got %v", c.wants[0])
	}
	for node := range 29 {
		c.turn(node, node+1, 10*time.Millisecond, busy)
		c.turn(node, node+1, 10*time.Millisecond, dip)
	}
	if c.report(29, busy); c.wants[29] <= dip.Want || c.wants[29] > dip.Want+300 {
		t.Errorf("the first step is to %v", c.wants[29])
	}
	if want := c.Want(c.now.Add(time.Second), c.places[29], busy); want != busy.Want {
		t.Errorf("the second step is to %v", want)
	}
}

func TestAFallIsNotFollowedOnADeviceTooSlowToGainByIt(t *testing.T) {
	c := newCrew(30, named("bmc").Timing)
	if c.turn(0, 20, time.Millisecond, dip); c.wants[29] != busy.Want {
		t.Errorf("the last node is cut to %v", c.wants[29])
	}
}
