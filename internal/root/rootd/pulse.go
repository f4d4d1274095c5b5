package rootd

import (
	"context"
	"sync"
	"time"

	"wattlease/internal/root"
)

const (
	// keepaliveGap spaces the heartbeats of a root whose loop is busy. A follower campaigns after missing about six.
	keepaliveGap = 25 * time.Millisecond
	// maxKeepalives bounds them, so that a root that is stuck is replaced before leases run out.
	maxKeepalives = 64
)

// pulse keeps Raft's heartbeats going, whatever work holds up the loop. Its lock guards the replica's
// log and links. The loop holds it only while it runs the replica's own code, which is always brief.
type pulse struct {
	sync.Mutex
	stepped bool // the loop has stepped the replica since the last beat
	stuck   int  // beats since the loop last began a step or an entry
}

// noteStep is called, with the lock held, as the loop steps the replica.
func (p *pulse) noteStep() { p.stepped, p.stuck = true, 0 }

// withReplica runs f with the replica and the links to itself.
func (s *Server) withReplica(f func()) {
	s.pulse.Lock()
	defer s.pulse.Unlock()
	f()
}

// machine implements consensus.Machine. It lets go of the pulse's lock for the calls that can take long.
type machine struct {
	*root.Root
	pulse *pulse
}

func (m machine) Apply(index uint64, data []byte) {
	m.pulse.stuck = 0
	m.pulse.Unlock()
	defer m.pulse.Lock()
	m.Root.Apply(index, data)
}

// Confirmed answers the reads that have waited, and one of those may copy every node's name.
func (m machine) Confirmed(id uint64) {
	m.pulse.Unlock()
	defer m.pulse.Lock()
	m.Root.Confirmed(id)
}

func (m machine) Restore(data []byte) error {
	m.pulse.Unlock()
	defer m.pulse.Lock()
	return m.Root.Restore(data)
}

// beat sends heartbeats for the loop whenever that is late with them. It runs until the root stops.
func (s *Server) beat() {
	s.pulse.run(s.ctx, func() {
		s.replica.StillBusy(s.config.Clock.Now())
		s.links.Flush()
	})
}

// run calls keepalive, with the lock held, for each beat that the loop has missed.
func (p *pulse) run(ctx context.Context, keepalive func()) {
	for tick := time.Tick(keepaliveGap); ctx.Err() == nil; <-tick {
		p.Lock()
		if !p.stepped && p.stuck < maxKeepalives {
			keepalive()
		}
		p.stepped, p.stuck = false, p.stuck+1
		p.Unlock()
	}
}
