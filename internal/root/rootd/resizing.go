package rootd

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

const (
	// holdGap spaces the looks at whether a change of the roots must wait for this one.
	holdGap = 100 * time.Millisecond

	// resumeGap spaces the looks for a change of the roots that was saved, and has not begun.
	resumeGap = time.Second

	// Agents are asked to look up a new root in several rounds, since datagrams get lost. Each that is asked announces
	// itself to every root, so a round goes at about 10,000 a second.
	askRounds, askedAtOnce, askGap = 3, 50, 5 * time.Millisecond

	// summariesPerList has a hall told of its site's roots about once a second.
	summariesPerList = 8

	// ExitRemoved is the exit code of a root that is no longer one of the cluster. Its unit is not restarted then.
	ExitRemoved = 10
)

// directory is the list of roots that this one gives to managers, agents and clients.
type directory struct {
	epoch     atomic.Uint64 // the state's
	recovered atomic.Bool   // that epoch began with a recovery
	list      atomic.Pointer[wire.RootList]
	prove     func(wire.RootsVersion) uint64

	telling atomic.Bool // the agents are being asked to fetch it
}

type removedError struct{ error }

// ExitCode returns ExitRemoved.
func (removedError) ExitCode() int { return ExitRemoved }

// Roots returns the list of roots as far as it is committed. It must not be changed.
func (s *Server) Roots() *wire.RootList { return s.directory.list.Load() }

// OwesRoots reports whether a process with that version is to be told the list. After a
// recovery, its cluster file may be from before changes of the roots that the new log lacks.
// One with a later epoch may have taken a rehearsal's list.
func (s *Server) OwesRoots(has wire.RootsVersion) bool {
	list, phase, recovered := s.Roots(), s.Replicas().Phase(), s.directory.recovered.Load()
	switch {
	case phase == consensus.Foreign:
		return false
	case has.Epoch == list.Epoch, has.Epoch == 0 && list.Replaces(has):
		return list.Replaces(has)
	default: // a disk alone proves no other epoch, since it may be left from a rehearsal
		return phase == consensus.Trusted && (list.Replaces(has) || list.Index != 0 || recovered)
	}
}

// followMembers runs after each turn of the loop.
func (s *Server) followMembers(status consensus.Status) {
	for _, m := range status.Replicas {
		if m.Address != "" {
			s.links.Add(m.ID, m.Address)
		}
	}
	if status.Removed {
		s.stop(removedError{fmt.Errorf("root %d has been removed from the cluster, or was never added: disable its unit, and delete %s", status.ID, s.config.DataDir)})
	}
	s.followAdmins(status)
	list := wire.RootList{RootsVersion: wire.RootsVersion{Epoch: s.directory.epoch.Load(), Index: status.Committed.Index}}
	if old := s.Roots(); old != nil && old.RootsVersion == list.RootsVersion {
		return
	}
	for i, role := range status.Committed.Roles {
		if role != consensus.Outside {
			list.Addresses[i] = cmp.Or(status.Committed.Addresses[i], s.Find(i+1).Address)
		}
		if role == consensus.Invited {
			list.Invited |= 1 << i
		}
	}
	list.Proof = s.directory.prove(list.RootsVersion)
	s.directory.list.Store(new(list))
}

// StopUnlessAt takes a working root's word on where the root with this one's number was added. No root talks to a machine at another address.
func (s *Server) StopUnlessAt(added string) {
	id := s.Replicas().ID
	if own := s.Find(id).Address; own != added {
		s.stop(removedError{fmt.Errorf("root %d was added at %s, not at %s: if this root was removed, disable its unit and delete %s, "+
			"and otherwise correct the cluster file", id, added, own, s.config.DataDir)})
	}
}

// answerRootsQuery sends the list of roots to a manager or an agent that has an older one, and now and then to a hall.
func (s *Server) answerRootsQuery(from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Hello:
		if list := s.Roots(); m.Roots.Asks && s.OwesRoots(m.Roots.Has) {
			s.send(from, &wire.RootsForManager{Session: m.Session, List: *list})
		}
	case *wire.HallSummary:
		if m.Summary.Renewal.Number%summariesPerList == 0 {
			list := *s.Roots()
			list.Invited, list.Proof = 0, 0
			s.send(from, &wire.RootsForHall{HallID: m.HallID, List: list})
		}
	case *wire.Announce:
		if list := s.Roots(); m.Roots.Asks && s.OwesRoots(m.Roots.Has) {
			s.send(from, &wire.RootsForNode{Node: m.Node, Serial: m.Serial, List: *list})
		}
	}
}

// isFromStranger reports whether the sender neither lists this root nor has accepted its cluster. A rehearsal
// on a retired machine hears such managers and agents, and must leave them alone.
func (s *Server) isFromStranger(m wire.Message) bool {
	var query wire.RootsQuery
	switch m := m.(type) {
	case *wire.Hello:
		query = m.Roots
	case *wire.Announce:
		query = m.Roots
	}
	return query.Unlisted && query.Has.Epoch != 0 && query.Has.Epoch < s.Roots().Epoch
}

// showsLaterRoots reports whether a manager knows of a saved change of the roots that this leader lacks. The leader then
// lacks any lowering since, and must give out nothing. Only removed and rolled-back roots together can elect such a one.
// The Root leads only once it has applied a recovery that came before, and so has its epoch.
func (s *Server) showsLaterRoots(m wire.Message) bool {
	hello, isHello := m.(*wire.Hello)
	return isHello && hello.LatestRoots().Epoch == s.directory.epoch.Load() && s.root.Leading() && !s.replica.RemindOfChange(hello.LatestRoots().Index)
}

// holdChanges keeps the voters as they are while this root lacks records of jobs, or tells the agents of a new root.
// It runs on the loop before each step of the replica, so even the first hello says so.
func (s *Server) holdChanges() { s.replica.Hold(s.directory.telling.Load() || s.jobs.Copying()) }

// tellOfNewRoots has a leader tell the agents of each new root, and again once that has caught up. It runs until the root stops.
func (s *Server) tellOfNewRoots() {
	var told wire.RootList // the list that the agents are taken to have
	for s.pause(holdGap) {
		status, list := s.Replicas(), *s.Roots()
		list.RootsVersion, list.Proof = wire.RootsVersion{}, 0 // most of its changes are no news to them
		newcomer := slices.ContainsFunc(status.Replicas, func(m consensus.Member) bool { return m.Role < consensus.Voter })
		switch {
		case status.Phase() != consensus.Trusted:
		case !newcomer && (!status.Leading || told == wire.RootList{}):
			told = list
		case status.Leading && told != list:
			s.directory.telling.Store(true)
			s.askAgentsToLook()
			s.directory.telling.Store(false)
			told = list
		}
	}
}

// askAgentsToLook has every agent announce itself to its roots, which it would otherwise do only within ten minutes.
func (s *Server) askAgentsToLook() {
	var agents []wire.Target
	seen := map[netip.AddrPort]bool{}
	for enclave, more := 0, true; more && s.ctx.Err() == nil; enclave++ {
		_ = s.Do(s.ctx, func(_ clock.Time, r *root.Root) { // it fails only if the root stops
			current := r.State()
			if more = enclave < len(current.Enclaves); !more {
				return
			}
			for _, n := range current.Enclaves[enclave].Members {
				if n.Addr.IsValid() && current.MayCall(n.FoundIn) && !seen[n.Addr] {
					seen[n.Addr], agents = true, append(agents, wire.Target{Node: n.Name, Addr: n.Addr, Serial: current.KeySerial(n.Name)})
				}
			}
		})
	}
	for round := 0; round < askRounds && s.pause(holdGap); round++ {
		for some := range slices.Chunk(agents, askedAtOnce) {
			s.post(func() {
				for _, a := range some {
					s.send(a.Addr, &wire.Probe{Node: a.Node, Serial: a.Serial, TellRoots: true})
				}
			})
			s.pause(askGap)
		}
	}
}

// pause reports whether the root still runs afterwards.
func (s *Server) pause(d time.Duration) bool {
	select {
	case <-s.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// CheckChange returns the number of the root that a change is about, or why it cannot be made now.
func (s *Server) CheckChange(ctx context.Context, change state.RootChange) (int, error) {
	var failure error
	if err := s.Do(ctx, func(_ clock.Time, r *root.Root) {
		if failure = s.followHistory(r.State()); failure == nil {
			change.ID, failure = s.checkChange(change)
		}
	}); err != nil {
		return 0, err
	}
	return change.ID, failure
}

func (s *Server) checkChange(change state.RootChange) (int, error) {
	if change.Address == "" {
		_, err := s.replica.WithRemoved(change.ID)
		return change.ID, refusal(err)
	}
	for _, member := range s.replica.Status().Replicas {
		place := s.Find(member.ID)
		if member.Address != change.Address && cluster.HasAddress([]string{member.Address, place.Address, place.Endpoint}, change.Address) {
			return 0, refusal(fmt.Errorf("root %d is at %s already", member.ID, change.Address))
		}
	}
	_, id, err := s.replica.WithAdded(change.Address)
	return id, refusal(err)
}

// BeginChanges has a leader propose each saved change of the roots that has not begun. It reports whether all have, in committed entries.
func (s *Server) BeginChanges(ctx context.Context) (bool, error) {
	var begun bool
	var failure error
	if err := s.Do(ctx, func(_ clock.Time, r *root.Root) {
		failure = s.followHistory(r.State())
		committed := s.replica.Status().Committed
		begun = !slices.ContainsFunc(r.State().RootChanges(), func(change state.RootChange) bool {
			role := committed.Role(change.ID)
			isWanted := role != consensus.Outside && role <= consensus.Voter
			return isWanted != (change.Address != "")
		})
	}); err != nil {
		return false, err
	}
	return begun, failure
}

// followHistory is the only way from a request to the list of roots. So a request that is saved
// takes effect even if its leader is lost, and a retry, which adds nothing to the history, takes none.
func (s *Server) followHistory(current *state.State) error {
	if !s.replica.Status().Leading {
		return consensus.ErrNotLeader
	}
	for _, change := range current.RootChanges() {
		var m consensus.Membership
		if change.Address == "" {
			m, _ = s.replica.WithRemoved(change.ID) // it is too late to refuse
		} else {
			m = s.replica.WithInvited(change.ID, change.Address)
		}
		if err := s.replica.Change(m); err != nil {
			return err
		}
	}
	return nil
}

// resumeChanges begins the changes for which no caller waits any longer. It runs until the root stops.
func (s *Server) resumeChanges() {
	for s.pause(resumeGap) {
		if s.Replicas().Leading {
			_, _ = s.BeginChanges(s.ctx) // or the next leader will
		}
	}
}

// RefusedError says why the roots cannot be changed now.
type RefusedError struct{ error }

func refusal(err error) error {
	if err == nil {
		return nil
	}
	return RefusedError{err}
}
