package manager

import "time"

const (
	// A heartbeat that is later than onTime adds to the strain, but no more than latest does, so one
	// pause sets only a short pace. A smaller onTime takes a busy manager for an overloaded one.
	onTime, latest = 10 * time.Millisecond, 600 * time.Millisecond
	// burst is the strain that a swing of the whole machine may cause with no pace. More reacts later to an overload.
	burst = 200 * time.Millisecond
	// slowest leaves a node time for two tries at each renewal.
	slowest = time.Second
	// Each heartbeat forgets one in strainMemory of the strain, and one in turnMemory of the longest turn.
	// More keeps a pace for longer after an overload, and less lets the overload come back.
	strainMemory, turnMemory = 32, 16
)

// pacer slows everything down while the manager is short of CPU, which it learns
// from how late its heartbeats are. Otherwise late answers would bring retries, and
// retries later answers, until every lease ran out.
type pacer struct {
	strain time.Duration // the sum of recent heartbeats' lateness
	turn   time.Duration // the latest that a heartbeat has lately been: about the longest turn of the loop
}

func (p *pacer) beat(late time.Duration) {
	p.turn = max(p.turn-p.turn/turnMemory, min(late, latest))
	p.strain = min(max(p.strain-p.strain/strainMemory+min(late, latest)-onTime, 0), burst+slowest)
}

// pace is 0 unless the manager is overloaded.
func (p *pacer) pace() time.Duration { return max(p.strain-burst, 0) }
