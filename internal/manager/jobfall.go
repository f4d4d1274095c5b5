package manager

import (
	"cmp"
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// The nodes of a parallel job wait for each other in turn. A node that was held where it waited would make all the others wait,
// and those would be held in their turn, down to their floors. So under a ramp a node has dipped only if its job has.

// A job's fall is a dip if it would show in a mean over blurredOver, as the slower sensors give. A wait at a barrier is too brief for that.
const blurredOver = time.Second

// jobFall follows the draw of one job's nodes in an enclave.
type jobFall struct {
	span   power.Watts // the sum of their ranges
	fallen []*member   // those whose falls have yet to be noted
	depth
}

// depth is what a jobFall keeps through a change of the roster.
type depth struct {
	by        float64 // how far the nodes have lately fallen, beyond their rises and their cuts
	lacked    float64 // that, times how long they have been so low, as a part of blurredOver
	at        clock.Time
	dipsUntil clock.Time // until then each fall counts, since a job that is held near its dips shows too little of the next
}

func (j *jobFall) isDown() bool { return wire.Fell(power.Watts(j.by), j.span) }

// beforeUnnotedFall returns what the node drew, while its job may be beginning a dip. The ramp would otherwise follow its want down, and then lose those watts again.
func (n *member) beforeUnnotedFall() power.Watts {
	if t := &n.trough; t.fellFrom != 0 && t.job.isDown() {
		return min(t.fellFrom, n.Floor+n.lease.Offer())
	}
	return 0
}

// findJobFalls must follow each change of the roster or the rate. A node with no job has one to itself.
func (e *enclave) findJobFalls() {
	if !e.ramped() {
		return
	}
	byJob := map[uint64]*jobFall{}
	for _, n := range e.members {
		t, j := &n.trough, byJob[n.Job]
		if j == nil || n.Job == 0 {
			j = new(jobFall)
			byJob[n.Job] = j
		}
		if t.job != nil && t.job.at > j.at {
			j.depth = t.job.depth
		}
		if t.job, j.span = j, j.span+n.Range.Span(); t.listed {
			j.fallen = append(j.fallen, n)
		}
	}
}

// followJobFall takes in a new draw. The job's fall may have become a dip by lasting until now, or may do so by this reading.
func (n *member) followJobFall(now clock.Time, level power.Watts, fell bool) {
	t, j, drawn := &n.trough, n.trough.job, n.lastDrawn()
	since := float64(now.Sub(j.at))
	j.lacked += j.by * since / float64(blurredOver)
	j.by, j.at = j.by*math.Exp(-since/float64(n.measuring())), now
	n.noteJobsDip(now)
	if j.by = max(j.by+float64(drawn-level), 0); !j.isDown() {
		j.lacked = 0
	}
	switch t.drawn = level; {
	case fell:
		if t.fellFrom, t.fellTo = max(t.fellFrom, drawn), level; !t.listed {
			t.listed, j.fallen = true, append(j.fallen, n)
		}
	case !wire.Fell(t.fellFrom-level, n.Range.Span()):
		t.fellFrom = 0
	}
	n.noteJobsDip(now)
}

// noteJobsDip notes the falls of the job's nodes, if it dips. A band leaves room for waits, so under one they all count.
func (n *member) noteJobsDip(now clock.Time) {
	j := n.trough.job
	window := cmp.Or(n.Timing.Window, blurredOver) // a reading of an instant may be of a fall of any length
	if blurred := j.lacked + j.by*float64(window)/float64(blurredOver); wire.Fell(power.Watts(min(j.by, blurred)), j.span) {
		j.dipsUntil = now.Add(swingMemory)
	}
	if now < j.dipsUntil || n.enclave.ramp.band > 0 {
		for _, m := range j.fallen {
			m.noteFall(now)
		}
		j.fallen = j.fallen[:0]
	}
}
