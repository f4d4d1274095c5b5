package rootd

import (
	"slices"
	"sync"
	"time"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/peers"
)

// usualWait is how long a root may wait to be admitted before it says so.
const usualWait = time.Second

// watch holds the replica's latest status for other goroutines.
type watch struct {
	sync.Mutex
	status  consensus.Status
	changed chan struct{}

	// These belong to the loop.
	started time.Time
	logged  string // the last Waiting
}

// Replicas returns the roots as this one sees them. It does not wait for the loop.
func (s *Server) Replicas() consensus.Status {
	s.watch.Lock()
	defer s.watch.Unlock()
	return s.watch.status
}

// Find says where a root is, which the cluster file does not if that root has moved since.
func (s *Server) Find(id int) peers.Place { return s.links.Find(id) }

// Changed returns a channel that is closed when Replicas next shows another
// leader, set of roots, phase or stalled disk. Get it before calling Replicas.
func (s *Server) Changed() <-chan struct{} {
	s.watch.Lock()
	defer s.watch.Unlock()
	return s.watch.changed
}

func (s *Server) publish() {
	old, status := s.watch.status, s.replica.Status() // only this goroutine writes it
	changed := old.Leader != status.Leader || old.Leading != status.Leading || old.Committed.Index != status.Committed.Index ||
		!slices.EqualFunc(old.Replicas, status.Replicas, func(a, b consensus.Member) bool { return a.ID == b.ID && a.Phase == b.Phase && a.Stalled == b.Stalled })
	s.followMembers(status)
	s.watch.Lock()
	s.watch.status = status
	if changed {
		if s.watch.changed != nil {
			close(s.watch.changed)
		}
		s.watch.changed = make(chan struct{})
	}
	s.watch.Unlock()
	s.report(old, status)
}

func (s *Server) report(old, status consensus.Status) {
	log := s.config.Log
	if status.Waiting != s.watch.logged && time.Since(s.watch.started) > usualWait {
		s.watch.logged = status.Waiting
		if status.Waiting != "" {
			log.Warn(status.Waiting)
		}
	}
	switch status.Leader {
	case old.Leader:
	case 0:
		log.Info("no root leads", "term", status.Term)
	default:
		log.Info("a root leads", "root", status.Leader, "term", status.Term)
	}
	if status.Member(status.ID).Slow && old.Leading && !status.Leading {
		log.Warn("handed the lead to a root that the managers or the agents reach better; check this one's network")
	}
	if status.Stalled && !old.Stalled {
		log.Error("the disk has stalled", "directory", s.config.DataDir)
	}
	for _, before := range old.Replicas {
		if now := status.Member(before.ID); now.Role != before.Role {
			log.Info("a root's role changed", "root", before.ID, "role", now.Role.String())
		} else if now.Phase != before.Phase {
			log.Info("a root's phase changed", "root", now.ID, "phase", now.Phase.String(), "disk", now.Disk.String())
		}
	}
}
