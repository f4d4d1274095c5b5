package manager

import "time"

const (
	// A heartbeat that is later than onTime, by up to latest, adds to the strain.
	onTime, latest = 10 * time.Millisecond, 600 * time.Millisecond
	// burst is the strain that a swing of the whole machine may cause.
	burst = 200 * time.Millisecond
	// slowest leaves a node time for two tries at each renewal.
	slowest = time.Second
)

// pacer slows everything down while the manager is short of CPU, which it learns
// from how late its heartbeats are. Otherwise late answers would bring retries, and
// retries later answers, until every lease ran out.
type pacer struct {
	strain time.Duration
	turn   time.Duration // the latest that a heartbeat has lately been: about the longest turn of the loop
}

func (p *pacer) beat(late time.Duration) {
	p.turn = max(p.turn-p.turn/16, min(late, latest))
	p.strain = min(max(p.strain-p.strain/32+min(late, latest)-onTime, 0), burst+slowest)
}

// pace is 0 unless the manager is overloaded.
func (p *pacer) pace() time.Duration { return max(p.strain-burst, 0) }
