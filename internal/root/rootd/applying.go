package rootd

import (
	"sync"
	"time"

	"wattlease/internal/root"
)

const (
	// keepaliveGap spaces the heartbeats of a root whose loop is applying one long entry. A follower
	// campaigns after missing about four.
	keepaliveGap = 40 * time.Millisecond
	// maxKeepalives bounds them, so that a root that is stuck is replaced before leases run out.
	maxKeepalives = 40
)

// pulse lends the replica and the links to beat while the loop applies an entry, and so cannot
// send Raft's heartbeats itself. The loop takes the lock to get them back.
type pulse struct {
	sync.Mutex
	applying bool
	seen     int // times that beat has found the loop at this entry
}

// machine implements consensus.Machine.
type machine struct {
	*root.Root
	pulse *pulse
}

func (m machine) Apply(index uint64, data []byte) {
	m.pulse.set(true)
	defer m.pulse.set(false)
	m.Root.Apply(index, data)
}

func (p *pulse) set(applying bool) {
	p.Lock()
	defer p.Unlock()
	p.applying, p.seen = applying, 0
}

// beat sends heartbeats for the loop while that applies an entry. It runs until the root stops.
func (s *Server) beat() {
	p := &s.pulse
	for tick := time.Tick(keepaliveGap); s.ctx.Err() == nil; <-tick {
		p.Lock()
		p.seen++
		if p.applying && p.seen <= maxKeepalives {
			s.replica.StillApplying(s.config.Clock.Now())
			s.links.Flush()
		}
		p.Unlock()
	}
}
