package consensus

import (
	"time"

	"wattlease/internal/base/clock"
)

// Short stalls, of this replica or of its leader, show that CPU is short, and longer ones then follow. An election would add to the work,
// and the next leader would stall too. So after such a stall the replica gives its peers more time, unless their connections have closed.
const (
	// A stall under usualStall means nothing. One over longestStall is a pause or a cut, and says nothing of the next.
	usualStall, longestStall = 10 * time.Millisecond, 500 * time.Millisecond
	// Each stallPerTick beyond usualStall adds one tick, up to mostPatience. It is forgotten at forgetting a tick, so within about 8 s.
	stallPerTick, mostPatience, forgetting = 500 * time.Microsecond, 40, 50 * time.Microsecond
)

// strain is by how much the worst recent stall was longer than usual.
type strain struct {
	excess time.Duration

	// The leader's last heartbeat was sent in this term, at this time by its own clock.
	term uint64
	sent clock.Time
}

func (s *strain) note(stall time.Duration) {
	if stall < longestStall {
		s.excess = max(s.excess, min(stall-usualStall, mostPatience*stallPerTick))
	}
}

func (s *strain) tick(late time.Duration) {
	s.excess = max(s.excess-forgetting, 0)
	s.note(late)
}

// noteHeartbeat finds the leader's stalls, since it sends a heartbeat at least at every second tick.
func (s *strain) noteHeartbeat(term uint64, sent clock.Time) {
	if term != s.term {
		s.term, s.sent = term, sent
	}
	s.note(sent.Sub(s.sent) - 2*(shortestTick+tickRange))
	s.sent = max(s.sent, sent)
}

// patience returns how many ticks to add to the wait for a peer, which may be nil.
func (s *strain) patience(p *peer) int {
	if p == nil || p.absent {
		return 0
	}
	return int(s.excess / stallPerTick)
}

func (r *Replica) patienceWithLeader() int {
	return r.strain.patience(r.peer(int(r.node.BasicStatus().Lead)))
}
