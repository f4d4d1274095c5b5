package rootd

import (
	"sync/atomic"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/consensus"
)

const (
	// wallGap is how often a root compares its wall clock with the others'.
	wallGap = 100 * time.Millisecond
	// wallTolerance is how far outside the majority's bounds a time may lie and still be used.
	wallTolerance = 100 * time.Millisecond
	// leastStep is the least jump of the agreed time that counts as a step of the clocks. Smaller ones come of comparing them.
	leastStep = 500 * time.Millisecond
)

// agreedWall is this root's wall clock, put right if a majority says that it is wrong. A leader whose
// own was an hour fast would date a job's start after its end, and the job's energy would be lost.
type agreedWall struct {
	last atomic.Pointer[wallCheck]
}

// wallCheck ties the agreed time to the steady clock, so that a step of the wall clock does not show.
type wallCheck struct {
	agreed time.Time
	at     time.Time
	sure   bool // it goes back to a check at which a majority agreed

	// Once any check has been sure, a jump of the agreed time is a step, and no correction of this root's own clock.
	everSure bool
	stepped  time.Duration // the sum of the steps
	uptime   clock.Time    // which, unlike at, goes on during a suspend
}

// check is called on the loop. own is what this root's wall clock says.
func (w *agreedWall) check(own time.Time, majority consensus.Time, uptime clock.Time) {
	fits := func(t time.Time) bool {
		return majority.Earliest.Sub(t) <= wallTolerance && t.Sub(majority.Latest) <= wallTolerance
	}
	agreed, last := w.now(own), w.last.Load()
	decided := majority.Latest.Sub(majority.Earliest) <= 2*consensus.ClockError
	stays := last != nil && last.sure && fits(agreed)
	switch {
	case stays && !decided: // two clocks disagree, and the third, which had decided between them, is silent
	case fits(own):
		agreed = own
	case !fits(agreed): // otherwise it stays, as the bounds move with every hello
		agreed = majority.Earliest.Add(majority.Latest.Sub(majority.Earliest) / 2)
	}
	next := &wallCheck{agreed: agreed.Round(0), at: time.Now(), sure: decided || stays, everSure: decided, uptime: uptime}
	if last != nil && last.everSure {
		next.everSure, next.stepped = true, last.stepped
		if jump := next.agreed.Sub(last.agreed) - uptime.Sub(last.uptime); jump.Abs() >= leastStep {
			next.stepped += jump
		}
	}
	w.last.Store(next)
}

// due is always true until a majority has agreed, or a new leader could date a request by its own clock after hearing the others'.
func (w *agreedWall) due() bool {
	last := w.last.Load()
	return last == nil || !last.sure || time.Since(last.at).Abs() >= wallGap
}

// now returns own until a majority has been heard.
func (w *agreedWall) now(own time.Time) time.Time {
	now, _ := w.read(own)
	return now
}

// read is now with the sum of the steps so far.
func (w *agreedWall) read(own time.Time) (now time.Time, stepped time.Duration) {
	last := w.last.Load()
	if last == nil {
		return own, 0
	}
	return last.agreed.Add(time.Since(last.at)), last.stepped
}

func (s *Server) ownWall() time.Time { return time.Now().Add(s.config.ClockError).Round(0) }

// checkWall is called on the loop.
func (s *Server) checkWall() {
	if !s.wall.due() {
		return
	}
	if majority, known := s.replica.Time(); known {
		s.wall.check(s.ownWall(), majority, clock.Uptime{}.Now())
	}
}

// Now returns the time by a majority of the roots' wall clocks. Requests and the records of jobs are dated by it.
func (s *Server) Now() time.Time { return s.wall.now(s.ownWall()) }
