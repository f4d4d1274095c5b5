// Package presence finds out whether a machine runs. `node off` frees a floor on its word, and a second machine gets a node's lease.
//
// It has three sources: managers' readings, for agents that have grants; announcements (hearing.go), for those that have none;
// and probes (probes.go), in case those were lost. Both poweroff.go and twins.go ask them through signsOf.
package presence

import (
	"iter"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Enclave is the leader's contact with one enclave's manager.
type Enclave interface {
	Contact(now clock.Time) Contact
	// WantReadings has the manager send readings that are newer than now.
	WantReadings(now clock.Time)
}

// Contact is what has been heard from a manager.
type Contact struct {
	InTouch bool
	Since   clock.Time // when its summaries began to come with no break
	Renewed clock.Time // when its lease last was

	// Its last whole readings, and when they began to arrive.
	Names []string
	Nodes []wire.Reading
	Read  clock.Time
}

// Watch lasts for as long as its root leads.
type Watch struct {
	State   *state.State
	Hearing *Hearing
	Out     wire.Outbox
	Enclave func(name string) (_ Enclave, exists bool)

	probes probes
	twins  twins
}

// enclaves yields those of a set that still exist, in no fixed order.
func (w *Watch) enclaves(names map[string]bool) iter.Seq[Enclave] {
	return func(yield func(Enclave) bool) {
		for name := range names {
			if e, exists := w.Enclave(name); exists && !yield(e) {
				return
			}
		}
	}
}

func (w *Watch) askForReadings(now clock.Time, enclaves map[string]bool) {
	for e := range w.enclaves(enclaves) {
		e.WantReadings(now)
	}
}

// signs are what is known of the machines under one name.
type signs struct {
	own     bool   // the node's own machine is heard
	silent  bool   // it is not, and its manager has said so
	stray   bool   // another machine is heard
	strayID uint64 // of the last that was
}

// signsOf returns a function that gives any node's signs. It heeds the readings of some enclaves, from a time on.
func (w *Watch) signsOf(now clock.Time, enclaves map[string]bool, since clock.Time) func(node string) signs {
	answering := map[string]bool{}
	for e := range w.enclaves(enclaves) {
		if c := e.Contact(now); c.Read >= since {
			for i, r := range c.Nodes {
				answering[c.Names[i]] = answering[c.Names[i]] || r.Answering
			}
		}
	}
	return func(node string) (s signs) {
		answers, listed := answering[node]
		_, announced := w.Hearing.recently(speaker{node, false})
		s.own = announced || answers
		s.silent = listed && !s.own
		s.strayID, s.stray = w.Hearing.recently(speaker{node, true})
		return s
	}
}
