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
	// A pace of p also keeps an enclave's passes p/passesPerPace apart. Fewer send fewer grants, and delay each hop of a handover.
	passesPerPace = 6
	// Each heartbeat forgets one in strainMemory of the strain, and one in turnMemory of the longest turn.
	// More keeps a pace for longer after an overload, and less lets the overload come back.
	strainMemory, turnMemory = 32, 16
	// Long before that, shares follow the level in wider steps: one width more for each crowded by which
	// heartbeats are late on average. It is decided once in crowdingBeats, since each change moves most nodes.
	crowded, crowdingBeats = 3 * time.Millisecond, 25
)

// pacer slows everything down while the manager is short of CPU, which it learns
// from how late its heartbeats are. Otherwise late answers would bring retries, and
// retries later answers, until every lease ran out.
type pacer struct {
	strain time.Duration // the sum of recent heartbeats' lateness
	turn   time.Duration // the latest that a heartbeat has lately been: about the longest turn of the loop

	lateness time.Duration // the mean of the last few seconds' heartbeats
	beats    int
	crowding int // that mean in units of crowded, as last decided
}

func (p *pacer) beat(late time.Duration) {
	p.turn = max(p.turn-p.turn/turnMemory, min(late, latest))
	p.strain = min(max(p.strain-p.strain/strainMemory+min(late, latest)-onTime, 0), burst+slowest)
	p.lateness += (min(late, heartbeat) - p.lateness) / (4 * crowdingBeats)
	if p.beats++; p.beats%crowdingBeats == 0 {
		p.crowding = int(p.lateness / crowded)
	}
}

// pace is 0 unless the manager is overloaded.
func (p *pacer) pace() time.Duration { return max(p.strain-burst, 0) }
