package manager

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// An agent makes the steps of a test by itself, within its grant. Its manager says when it may, and for how long a job is held for that.

const (
	// Under a ramp, one node in testTurns may step down at a time. A step is an eighth of the range, so their return is under 1% of all ranges.
	testTurns = 16

	// An operator's test holds a load for testPatience and patientTurns turns, which is about twice what a sound load needs to decide it.
	testPatience, patientTurns = 40 * time.Second, 5

	// It waits noisyPatience times as long while the load is at its setting, and a noisy sensor needs more readings.
	noisyPatience = 8

	// It then lets that job go for firstPause, and each later time for twice as long.
	firstPause, mostDoublings = 2 * time.Minute, 6
)

// testSteps follows one node's test.
type testSteps struct {
	tested, rests bool       // by its last grant
	up            bool       // its device was last above its floor
	stepped       clock.Time // when it was last seen to go down; 0 for never

	job     uint32        // that the rest is about
	heard   clock.Time    // its last report
	held    time.Duration // for how long the test has held a load that did not decide it
	pauses  int
	resumes clock.Time // 0 unless the test has let that load go
}

// followTest takes in a report.
func (n *member) followTest(now clock.Time, r *wire.Report) {
	if n.Testing || n.steps.pauses > 0 {
		n.limitHold(now, r)
	}
	if n.steps.tested && n.steps.up && r.Landed == 0 {
		if n.steps.stepped = now; n.thrift.Budget.Begun() { // for the step down, and the one back
			n.thrift.Budget.Pay(now)
			n.thrift.Budget.Pay(now)
		}
	}
	n.steps.up = r.Landed > 0
}

// limitHold pauses a test that its load does not decide, such as one that dips within each of the sensor's windows. The next job ends the pause.
func (n *member) limitHold(now clock.Time, r *wire.Report) {
	s := &n.steps
	paused, loaded := s.resumes != 0, n.jobTag() != 0 || r.Draw > n.Floor+n.testHeadroom()/4
	switch {
	case !n.Testing || n.jobTag() != s.job:
		s.job, s.held, s.pauses, s.resumes = n.jobTag(), 0, 0, 0
	case paused && now >= s.resumes:
		s.resumes = 0
	case n.testing() && s.tested && !s.rests && loaded:
		spent := min(now.Sub(s.heard), lease.NodeTerm)
		if r.Averaging {
			spent /= noisyPatience
		}
		if s.held += spent; s.held > testPatience+patientTurns*n.turn() {
			s.held, s.pauses, s.resumes = 0, s.pauses+1, now.Add(firstPause<<min(s.pauses, mostDoublings))
		}
	}
	if s.heard = now; paused != (s.resumes != 0) {
		n.wake()
	}
}

// throughStep keeps a ramp from taking the test's own step for a fall of the job. A cut would begin the test anew, a whole round of turns later.
func (n *member) throughStep(now clock.Time, need allocate.Need) allocate.Need {
	if s := &n.steps; s.stepped != 0 && now.Sub(s.stepped) < 3*n.turn() && n.enclave.ramped() && n.testing() {
		need.Want = max(need.Want, min(n.lease.Offer(), need.Most))
		need.Peak = max(need.Peak, need.Want)
	}
	return need
}

// turn outlasts one step, and has at least one grant.
func (n *member) turn() time.Duration {
	t := n.Timing
	return max(t.Write+t.Settle+t.Window+2*t.Sample, 2*lease.NodeRenewal)
}

// hasTurn reports whether the node may step down under a ramp.
func (n *member) hasTurn(now clock.Time) bool {
	return (int(now/clock.Time(n.turn()))+n.rosterPlace)%testTurns == 0
}
