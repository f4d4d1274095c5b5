package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// poll is the root's question whether the devices have obeyed the cuts up to a revision. Those have settled when it
// is asked. It is answered once every node that is heard has sent a report from after its sensor could show a
// device that has not. Only a report that arrives counts, so losing one delays the answer and does not change it.
type poll struct {
	asked    uint64 // the newest; it waits for the one under way, which a stream of lowerings would otherwise starve
	begun    uint64
	answered uint64
}

func (p *poll) open() bool { return p.begun > p.answered }

// advancePoll follows the members' reports, and calls for each as soon as it would count.
func (e *enclave) advancePoll(now clock.Time) {
	p := &e.poll
	if !p.open() && p.asked > p.begun && e.books.Wired() {
		p.begun = p.asked
		for _, n := range e.members {
			if n.Met() {
				n.trial = max(n.trial, n.deviceTime(now))
			}
		}
	}
	if !p.open() {
		return
	}
	complete := true
	for _, n := range e.members {
		switch {
		case !n.Met(): // it has had its first call, and is not yet late
			complete = complete && now.Sub(e.books.Began()) >= nodeSilence
		case n.heardLately(now) && n.owesEvidence():
			complete = false
			e.due = min(e.due, now.Add(n.callForEvidence(now)))
		}
	}
	if complete {
		p.answered, e.urgent = p.begun, true
	}
}

// evidenceFrom returns when the node's sensor has covered a whole window of its trial, on its device's clock.
func (n *member) evidenceFrom() clock.Time {
	return n.trial.Add(lease.SensorLag(n.Timing))
}

func (n *member) owesEvidence() bool {
	return n.enclave.poll.open() && n.Anchor() < n.evidenceFrom()
}

// callForEvidence returns how soon it must be called again.
func (n *member) callForEvidence(now clock.Time) time.Duration {
	if early := n.evidenceFrom().Sub(n.deviceTime(now)); early > 0 {
		return early
	}
	n.call(now)
	return recheck
}
