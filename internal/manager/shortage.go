package manager

import "time"

// A pace comes only once a swing has begun, and has faded before the next. So an enclave that keeps needing one also saves its
// grants in between: its shares take the widest steps, and its raises come in fewer pieces. See journal/dear-grants.md.

const (
	// shortageMemory is how many heartbeats the mean pace reaches back, about 10 s. Fewer forget a job's last swing before its next.
	shortageMemory = 256
	// A shortage begins at a mean pace of shortageBegins, which no single swing or pause sets, and ends at half of that. Each change writes to most nodes.
	shortageBegins = 80 * time.Millisecond
)

// shortage says whether an enclave's grants have long been slow, for lack of CPU or of room on the way.
type shortage struct {
	meanPace time.Duration
	lasts    bool
}

// beat takes in the pace at a heartbeat.
func (s *shortage) beat(pace time.Duration) {
	s.meanPace += (pace - s.meanPace) / shortageMemory
	s.lasts = s.meanPace > shortageBegins || s.lasts && s.meanPace > shortageBegins/2
}

// followShortage is called at each heartbeat. Slow devices have few grants to save; see band.go.
func (e *enclave) followShortage() {
	before, pace := e.shortage.lasts, e.pace()
	if e.slow {
		pace = 0
	}
	if e.shortage.beat(pace); e.shortage.lasts != before {
		e.whole().pool.SetSteps(e.cheapness())
	}
}
