package rootd

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// genesis returns the first state of a cluster that is created now.
func (c Config) genesis(now time.Time) state.Genesis {
	g := state.Genesis{Epoch: uint64(now.Unix()), Backup: c.Backup, Cap: c.Cap, Feed: c.Cluster.Feed, NewTokens: c.NewTokens, Rehearsal: c.Rehearse}
	if c.Backup == nil || c.NewTokens {
		g.Accounts = []state.Account{{Name: "admin", Role: state.AdminRole, Hash: c.Cluster.AdminHash}}
	}
	if file := c.Cluster; c.Backup == nil {
		g.Limits = state.Limits{Min: file.Min, Max: file.Max, EnclaveSize: file.EnclaveSize, FollowJobs: file.FollowJobs}
		g.Cap, g.Nodes, g.Device, g.Hold = file.Cap, file.Nodes, file.Device, file.Hold()
		g.IsSite, g.EnclavesBefore = file.IsSite, c.EnclavesBefore
		for _, t := range file.Types {
			g.Types = append(g.Types, state.NodeType{Nodes: t.Nodes, Sheet: t.Sheet})
		}
		for _, c := range file.Circuits {
			g.Circuits = append(g.Circuits, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: c.Limit})
		}
		switch named := c.firstCap(); {
		case c.AcceptLoss || c.servedBefore:
			g.Again, g.NamedCap = true, named
		case named == 0:
			g.CapUnnamed = true
		default:
			g.Cap = named
		}
	}
	return g
}

// firstCap returns the cap of a cluster that is created from its file, or 0 if it must wait for one. The file's own cap
// counts only in a lab: an earlier cluster may have been made from the same file, and its cap may have been lowered.
func (c Config) firstCap() power.Watts {
	if c.Disposable && !c.AcceptLoss {
		return cmp.Or(c.Cap, c.Cluster.Cap)
	}
	return c.Cap
}

// epochTime is called on the loop, and goes by the majority's clocks. Managers and agents judge an epoch by
// those too, so one from this root's wrong clock would be shut out, or would give way to the cluster that it replaced.
func (s *Server) epochTime() time.Time {
	s.checkWall() // the last root may have been heard in this very step
	return s.Now()
}

// genesis gives a root that was not told to create a cluster nothing to create one from.
// If a restore is stopped before its first entry is saved, the plain starts that follow
// must not bring back the cluster file's cap.
func (s *Server) genesis() state.Genesis {
	if s.mayCreate {
		return s.config.genesis(s.epochTime())
	}
	if !s.root.State().Created() {
		s.config.Log.Error("a creation or a restore was stopped half-way: empty every root's data directory, and do it again")
	}
	return state.Genesis{Feed: s.config.Cluster.Feed}
}

// lossEntry has the state go on from an accepted loss as it would from a backup.
func (s *Server) lossEntry(namedCap uint64) []byte {
	g := state.Genesis{Epoch: uint64(s.epochTime().Unix()), Recover: true, Cap: power.Watts(namedCap), Feed: s.config.Cluster.Feed}
	return state.Command{Format: s.root.Format(), Genesis: &g}.Encode()
}

// creation returns the replica's Config.Create. It is a digest of the first
// state, because whichever root leads first supplies that.
func (s *Server) creation(stored consensus.Stored, mark uint64) (uint64, error) {
	switch {
	case !s.config.Create:
		return 0, nil
	case stored.Lineage != 0 && s.config.mustCreate():
		return 0, fmt.Errorf("%s already holds a cluster: to restore a backup or create another, move that directory away on every root; to go on, run `wattlease root`", s.config.DataDir)
	case stored.Lineage != 0:
		s.mayCreate = s.config.Disposable || !s.config.Cluster.Created()
		return 0, nil
	case s.config.Backup == nil && !s.config.Disposable && !s.config.AcceptLoss && s.config.Cluster.Created():
		s.config.Log.Warn("not creating a cluster, since one was created before and its cap may have been lowered; "+
			"if every disk is lost, restore a backup, or start again from the cluster file with --create --accept-loss on every root",
			"file", s.config.Cluster.CreatedFile())
		return 0, nil
	case s.store.WasDamaged():
		s.config.Log.Warn("not creating a cluster, since the data directory holds a damaged file; move it away to allow that")
		return 0, nil
	}
	// A mark that has outlived its data directory shows an earlier cluster, even if the note of that was deleted.
	s.config.servedBefore = mark != 0 && stored.Stamps.Latest == 0 && !s.config.Disposable
	g := s.config.genesis(time.Now()) // only for the digest
	if g.Again {
		s.config.Log.Warn("a cluster was here before, so a new one begins as after a restore; if the roots wait, give --accept-loss and the same --cap to all")
	}
	if g.CapUnnamed {
		s.config.Log.Warn("no --cap was given, so nodes stay at their floors until `wattlease cap set`")
	}
	err := s.config.CheckCreation()
	if err == nil && s.config.notesCreation() {
		err = s.config.Cluster.CanNoteCreated()
	}
	if err != nil {
		return 0, fmt.Errorf("cannot create the cluster: %w", err)
	}
	s.mayCreate = true
	g.Epoch = 0 // it follows from the time, on which the roots agree only later
	digest := sha256.New()
	err = json.NewEncoder(digest).Encode(g)
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1, err
}

// CheckCreation returns why a root would refuse the first state, or nil. It writes nothing.
func (c Config) CheckCreation() error {
	g := c.genesis(time.Now())
	first, err := g.First()
	if err != nil || c.Backup == nil {
		return err
	}
	return c.checkAdmin(first)
}

func (c Config) mustCreate() bool { return c.Backup != nil || c.MustCreate }

// errJoined ends a restore or a creation that has found a cluster in place. Its cap and tokens are not those asked for.
var errJoined = errors.New("nothing was restored or created, since other roots hold a cluster already. To replace that, stop every root, " +
	"move every data directory away, this one too, and do this on all; to go on with it, run `wattlease root`")

// followFounding comes before each step of the replica. A backup's records go in once all roots are known to restore it: any sooner, a
// restore that fails would leave them behind. And they go in before this root helps to create the cluster, after which no restore can be repeated.
func (s *Server) followFounding() error {
	switch {
	case !s.founding.Load():
		return nil
	case s.replica.Preceded():
		return errJoined
	case !s.replica.Founded():
		return nil
	}
	if s.config.Backup != nil {
		s.config.Log.Info("restoring the records of jobs")
		if err := s.jobs.Import(s.config.Records); err != nil {
			return fmt.Errorf("the records of jobs cannot be restored: %w", err)
		}
	}
	s.founding.Store(false)
	s.keepRecords()
	return nil
}

// firstApplied is called once this root holds a cluster.
func (s *Server) firstApplied() {
	if s.founding.Load() {
		s.stop(errJoined)
		return
	}
	close(s.created)
}

func (c Config) notesCreation() bool { return c.Create && !c.Disposable && !c.Cluster.Created() }

// Created reports whether this root holds a cluster, and has written any note of that which is due.
func (s *Server) Created() bool {
	select {
	case <-s.created:
		return !s.config.notesCreation()
	default:
		return false
	}
}

// noteCreation waits until the cluster exists, and notes that outside the data
// directory. Otherwise a Create that is left on would answer the loss of every
// disk with the first day's cap.
func (s *Server) noteCreation() {
	select {
	case <-s.created:
	case <-s.ctx.Done():
		return
	}
	if err := s.config.Cluster.NoteCreated(); err != nil {
		s.stop(fmt.Errorf("%w; the cluster exists, so start this root without --create", err))
	}
}
