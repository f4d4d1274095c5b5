package rootd

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// Genesis returns the first state of a cluster that is created now from its file.
func Genesis(file *cluster.Config) *state.Genesis {
	g := &state.Genesis{
		Epoch: newEpoch(), Cap: file.Cap, Feed: file.Feed, Nodes: file.Nodes, Device: file.Device,
		Limits:   state.Limits{Min: file.Min, Max: file.Max, EnclaveSize: file.EnclaveSize, FollowJobs: file.FollowJobs},
		Accounts: []state.Account{{Name: "admin", Role: state.AdminRole, Hash: file.AdminHash}},
	}
	for _, t := range file.Types {
		g.Types = append(g.Types, state.NodeType{Nodes: t.Nodes, Sheet: t.Sheet})
	}
	for _, c := range file.Circuits {
		g.Circuits = append(g.Circuits, state.ListedCircuit{Name: c.Name, Nodes: c.Nodes, Limit: c.Limit})
	}
	return g
}

func newEpoch() uint64 { return uint64(time.Now().Unix()) }

// genesis gives a root that was not told to create a cluster nothing to create one from.
// If an older version's restore was stopped before its first entry was saved, the plain starts that
// follow must not bring back the cluster file's cap.
func (s *Server) genesis() state.Genesis {
	if s.mayCreate {
		return *Genesis(s.config.Cluster)
	}
	if !s.root.State().Created() {
		s.config.Log.Error("a creation or a restore was stopped half-way: empty every root's data directory, and do it again")
	}
	return state.Genesis{Feed: s.config.Cluster.Feed}
}

// lossEntry has the state go on from an accepted loss as it would from a backup.
func (c Config) lossEntry(namedCap uint64) []byte {
	g := state.Genesis{Epoch: newEpoch(), Recover: true, Cap: power.Watts(namedCap), Feed: c.Cluster.Feed}
	return state.Command{Format: state.OldestSharedFormat, Genesis: &g}.Encode()
}

// plantBackup makes the backup all that this root's disk holds. Roots that are given different backups or caps are foreign to each other, and wait.
func (s *Server) plantBackup(stored consensus.Stored) (consensus.Stored, error) {
	c := s.config
	digest := sha256.Sum256(fmt.Append(slices.Clip(c.Backup), int64(c.Cap)))
	planted := consensus.Planted(binary.BigEndian.Uint64(digest[:])|1, c.Backup)
	onlyPlanted := stored.Snapshot.Position == planted.Snapshot.Position && len(stored.Entries) == 0 // by a restore that was stopped
	if stored.Lineage != 0 && !onlyPlanted {
		return stored, fmt.Errorf("%s already holds a cluster: to go on from that, run `wattlease root`; to set it aside for the backup, add --replace", c.DataDir)
	}
	err := (&state.Genesis{Backup: c.Backup, Cap: c.Cap, Feed: c.Cluster.Feed}).Check()
	if err == nil && c.notesCreation() {
		err = c.Cluster.CanNoteCreated()
	}
	if err != nil {
		return stored, fmt.Errorf("cannot restore the cluster: %w", err)
	}
	return planted, s.store.Write(consensus.Write{Label: planted.Label, Snapshot: &planted.Snapshot, From: planted.Snapshot.Index + 1})
}

// creation returns the replica's Config.Create. It is a digest of the first
// state, because whichever root leads first supplies that.
func (s *Server) creation(stored consensus.Stored) (uint64, error) {
	switch {
	case !s.config.Create || s.config.Backup != nil:
		return 0, nil
	case stored.Lineage != 0:
		s.mayCreate = s.config.Disposable || !s.config.Cluster.Created()
		return 0, nil
	case !s.config.Disposable && s.config.Cluster.Created():
		s.config.Log.Warn("not creating a cluster, since one was created before and its cap may have been lowered; "+
			"if every disk is lost, restore a backup, or delete this file on every root to start again from the cluster file",
			"file", s.config.Cluster.CreatedFile())
		return 0, nil
	case s.store.WasDamaged():
		s.config.Log.Warn("not creating a cluster, since the data directory holds a damaged file; move it away to allow that")
		return 0, nil
	}
	g := Genesis(s.config.Cluster)
	err := g.Check()
	if err == nil && s.config.notesCreation() {
		err = s.config.Cluster.CanNoteCreated()
	}
	if err != nil {
		return 0, fmt.Errorf("cannot create the cluster: %w", err)
	}
	s.mayCreate, g.Epoch = true, 0
	digest := sha256.New()
	err = json.NewEncoder(digest).Encode(g)
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1, err
}

func (c Config) notesCreation() bool { return c.Create && !c.Disposable && !c.Cluster.Created() }

// Created reports whether this root holds a cluster, with any records that a restore gave another root, and has written any note that is due.
func (s *Server) Created() bool {
	select {
	case <-s.created:
		stillRestoring := s.config.Backup != nil && s.Replicas().Phase() != consensus.Trusted
		return !s.config.notesCreation() && !stillRestoring && !s.jobs.Copying()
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
