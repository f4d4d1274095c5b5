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
	// longestReading is how long it may take to read all the clocks for one check. After a stall they would not show one moment.
	longestReading = 10 * time.Millisecond
	// lateChecks is how many checks in a row must find the majority a little behind before the agreed time goes back.
	// Hellos that have waited on roots that are short of CPU look the same, but not for long.
	lateChecks = 10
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
	late   int  // how many checks in a row have found the majority a little behind

	// Once any check has been sure, a jump of the agreed time is a step, and no correction of this root's own clock.
	everSure bool
	stepped  time.Duration // the sum of the steps
	uptime   clock.Time    // which, unlike at, goes on during a suspend
}

// clocks is what all of them say at one moment.
type clocks struct {
	own      time.Time // this root's wall clock
	majority consensus.Time
	uptime   clock.Time
}

// compare is called on the loop. It reads the clocks again if the process stalled meanwhile.
func (w *agreedWall) compare(read func() (clocks, bool)) {
	for range 3 {
		at := time.Now()
		c, known := read()
		if !known {
			return
		}
		if time.Since(at) <= longestReading {
			w.check(c, at)
			return
		}
	}
}

// check takes the clocks as they were at that moment of the steady one, and reads none itself.
func (w *agreedWall) check(c clocks, at time.Time) {
	own, majority, uptime := c.own, c.majority, c.uptime
	fits := func(t time.Time) bool {
		return majority.Earliest.Sub(t) <= wallTolerance && t.Sub(majority.Latest) <= wallTolerance
	}
	agreed, last, late := own, w.last.Load(), 0
	if last != nil {
		agreed = last.agreed.Add(at.Sub(last.at))
	}
	decided := majority.Latest.Sub(majority.Earliest) <= 2*consensus.ClockError
	stays := last != nil && last.sure && fits(agreed)
	if ahead := agreed.Sub(majority.Latest); last != nil && last.sure && wallTolerance < ahead && ahead <= 2*consensus.ClockError {
		late = last.late + 1
	}
	switch {
	case stays && !decided: // two clocks disagree, and the third, which had decided between them, is silent
	case fits(own):
		agreed = own
	case 0 < late && late < lateChecks:
		stays = true
	case !fits(agreed): // otherwise it stays, as the bounds move with every hello
		agreed = majority.Earliest.Add(majority.Latest.Sub(majority.Earliest) / 2)
	}
	next := &wallCheck{agreed: agreed.Round(0), at: at, sure: decided || stays, late: late, everSure: decided, uptime: uptime}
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
	s.wall.compare(func() (clocks, bool) {
		majority, known := s.replica.Time()
		return clocks{s.ownWall(), majority, s.config.Uptime.Now()}, known
	})
}

// Now returns the time by a majority of the roots' wall clocks. Requests and the records of jobs are dated by it.
func (s *Server) Now() time.Time { return s.wall.now(s.ownWall()) }
