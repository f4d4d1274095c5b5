package joblog

// A tally gives its age and no date, so the book dates it by its arrival. One that has waited in the socket of a paused
// root would look like that of a node which heard of its job late, and the job would be billed the draw before it.
// So a root whose loop has stood still drops what has waited for it, as if the network had. Agents repeat their tallies.

const (
	// A loop that takes no turn for this many milliseconds has stood still. After a shorter pause, the next repeat corrects the date.
	longStall = 2000
	// It has read all that waited once it has run for this long again. A slow turn counts only as maxTurn of that.
	backlogTime, maxTurn = 1000, 100
)

// stalls watches the turns of a root's loop.
type stalls struct {
	lastTurn int64 // 0 before the first
	backlog  int64 // for how much longer the loop may be reading what has waited
}

func (s *stalls) noteTurn(now int64) {
	gap := now - s.lastTurn
	s.backlog = max(s.backlog-min(max(gap, 0), maxTurn), 0)
	if s.lastTurn != 0 && gap > longStall {
		s.backlog = backlogTime
	}
	s.lastTurn = now
}

// mayHaveWaited reports whether a message that the loop reads now may have waited out a stall.
func (s *stalls) mayHaveWaited(now int64) bool {
	return s.backlog > 0 || s.lastTurn != 0 && now-s.lastTurn > longStall
}

// steadyTime returns milliseconds that no step of the clocks changes.
func (k *Keeper) steadyTime() int64 {
	date, stepped := k.Clock()
	return date.Add(-stepped).UnixMilli()
}
