package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

var (
	busy   = wire.Belief{Want: 2950, Peak: 3000}
	dip    = wire.Belief{Want: 1500, Peak: 3000, Dip: true}
	timing = named("ideal").Timing
)

// turn has that many nodes report, one every gap, and returns the time of the last.
func turn(j *Job, now clock.Time, nodes int, gap time.Duration, from, to wire.Belief) clock.Time {
	for range nodes {
		now = now.Add(gap)
		j.Hear(now, from, to, timing)
	}
	return now
}

func TestNodesFollowAQuorumUntilTheirOwnReadingsAreDue(t *testing.T) {
	j := &Job{Nodes: 30}
	now := turn(j, 0, quorum-1, time.Millisecond, busy, dip)
	if want := j.Want(now, busy, timing); want != busy.Want {
		t.Errorf("followed too few, to %v", want)
	}
	now = turn(j, now, 1, time.Millisecond, busy, dip)
	if want := j.Want(now, busy, timing); want < dip.Want || want > dip.Want+300 {
		t.Errorf("followed the fall to %v", want)
	}
	if want := j.Want(now.Add(time.Second), busy, timing); want != busy.Want {
		t.Errorf("a node that did not fall is still held to %v", want)
	}
	now = turn(j, now, quorum, time.Millisecond, dip, busy)
	if stayed, fell := j.Want(now, busy, timing), j.Want(now, dip, timing); stayed != busy.Want || fell != dip.Peak {
		t.Errorf("after the rise they want %v and %v", stayed, fell)
	}
}

func TestNodesThatFallApartDoNotFollow(t *testing.T) {
	j := &Job{Nodes: 30}
	now := turn(j, 0, 30, 15*time.Millisecond, busy, dip)
	now = turn(j, now.Add(time.Second), quorum, time.Millisecond, busy, dip)
	if want := j.Want(now, busy, timing); want != busy.Want {
		t.Errorf("followed to %v", want)
	}
	now = turn(j, now, 27, time.Millisecond, busy, dip)
	now = turn(j, now.Add(time.Second), quorum, time.Millisecond, busy, dip)
	if j.Want(now, busy, timing) == busy.Want {
		t.Error("did not follow once they had fallen together")
	}
}
