package rootd

import (
	"sync"
	"time"

	"wattlease/internal/root"
)

const (
	// pulseGap spaces the signs of life of a root whose loop is applying one long entry.
	pulseGap = 40 * time.Millisecond
	// maxPulses bounds them, so that a root that is stuck is replaced before leases run out.
	maxPulses = 40
)

// pulse lends the replica and the links to another goroutine while the loop applies an entry.
type pulse struct {
	sync.Mutex
	applying bool
	seen     int // times that the goroutine has found it at this entry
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

// beat runs until the root stops.
func (s *Server) beat() {
	p := &s.pulse
	for tick := time.Tick(pulseGap); s.ctx.Err() == nil; <-tick {
		p.Lock()
		p.seen++
		if p.applying && p.seen <= maxPulses {
			s.replica.StillApplying(s.config.Clock.Now())
			s.links.Flush()
		}
		p.Unlock()
	}
}
