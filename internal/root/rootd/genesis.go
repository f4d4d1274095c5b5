package rootd

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// genesis returns the first state of a cluster that is created now.
func (c Config) genesis() state.Genesis {
	g := state.Genesis{Epoch: uint64(time.Now().Unix()), Backup: c.Backup}
	if file := c.Cluster; c.Backup == nil {
		g.Limits = state.Limits{Min: file.Min, Max: file.Max, EnclaveSize: file.EnclaveSize, FollowJobs: file.FollowJobs}
		g.Cap, g.Feed, g.Nodes, g.Device = file.Cap, file.Feed, file.Nodes, file.Device
		for _, t := range file.Types {
			g.Types = append(g.Types, state.NodeType{Nodes: t.Nodes, Sheet: t.Sheet})
		}
		g.Accounts = []state.Account{{Name: "admin", Role: state.AdminRole, Hash: file.AdminHash}}
	}
	return g
}

// creation returns the replica's Config.Create. It is a digest of the first
// state, because whichever root leads first supplies that.
func (s *Server) creation(stored consensus.Stored) (uint64, error) {
	switch {
	case !s.config.Create:
		return 0, nil
	case stored.Lineage != 0 && s.config.Backup != nil:
		return 0, fmt.Errorf("%s already holds a cluster: to restore a backup, move that directory away on every root; to go on, run `wattlease root`", s.config.DataDir)
	case stored.Lineage != 0:
		return 0, nil
	case s.config.Backup == nil && !s.config.Disposable && s.config.Cluster.Created():
		s.config.Log.Warn("not creating a cluster, since one was created before and its cap may have been lowered; "+
			"if every disk is lost, restore a backup, or delete this file on every root to start again from the cluster file",
			"file", s.config.Cluster.CreatedFile())
		return 0, nil
	case s.store.WasDamaged():
		s.config.Log.Warn("not creating a cluster, since the data directory holds a damaged file; move it away to allow that")
		return 0, nil
	}
	g := s.config.genesis()
	err := g.Check()
	if err == nil && s.config.notesCreation() {
		err = s.config.Cluster.CanNoteCreated()
	}
	if err != nil {
		return 0, fmt.Errorf("cannot create the cluster: %w", err)
	}
	g.Epoch = 0
	digest := sha256.New()
	err = json.NewEncoder(digest).Encode(g)
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1, err
}

func (c Config) notesCreation() bool { return c.Create && !c.Disposable && !c.Cluster.Created() }

// noteCreation waits until the cluster exists, and notes that outside the data
// directory. Otherwise a Create that is left on would answer the loss of every
// disk with the first day's cap.
func (s *Server) noteCreation() {
	for changed := s.Changed(); s.Replicas().Phase() != consensus.Trusted; changed = s.Changed() {
		select {
		case <-changed:
		case <-s.ctx.Done():
			return
		}
	}
	if err := s.config.Cluster.NoteCreated(); err != nil {
		s.stop(fmt.Errorf("%w; the cluster exists, so start this root without --create", err))
	}
}
