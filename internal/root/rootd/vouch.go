package rootd

import (
	"slices"
	"sync"
	"sync/atomic"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// The cluster file may be an old copy that names a revoked token. So each root keeps a note of the valid admin
// tokens beside its keys, and vouches for the file's token only by that. apiserver/recovery.go counts their word.

// adminsNote keeps that note up to date beside the loop.
type adminsNote struct {
	accounts atomic.Pointer[[]state.Account] // the latest
	void     atomic.Bool                     // what the note has so far must be dropped
	writing  sync.Mutex
	due      atomic.Bool // the accounts have changed
}

// RecoveryKey returns cluster.Config.RecoveryKey.
func (s *Server) RecoveryKey() string { return s.recoveryKey }

// VouchedAdmin returns the fingerprint of the cluster file's token if this root has known that to be valid, and seen no revocation since. Otherwise it returns 0.
func (s *Server) VouchedAdmin() uint64 {
	c := s.config.reread()
	if named := (state.Account{Hash: c.trustedAdmin()}).Fingerprint(); c.Disposable || slices.Contains(c.Cluster.ValidAdmins(), named) {
		return named
	}
	return 0
}

// followAdmins waits until the root has caught up. A log that it replays shows tokens as valid that a later recovery has put in doubt.
func (s *Server) followAdmins(status consensus.Status) {
	if s.admins.due.Load() && status.Phase() == consensus.Trusted {
		s.admins.due.Store(false)
		s.root.Do(func() {
			s.admins.accounts.Store(new(s.accounts))
			s.work.Go(s.noteAdmins)
		})
	}
}

// noteAdmins adds no token that is in doubt, but keeps one that the note has.
func (s *Server) noteAdmins() {
	s.admins.writing.Lock()
	defer s.admins.writing.Unlock()
	noted, void := s.config.Cluster.ValidAdmins(), s.admins.void.Swap(false)
	var valid []uint64
	for _, a := range *s.admins.accounts.Load() {
		if a.Role == state.AdminRole && (!a.InDoubt || !void && slices.Contains(noted, a.Fingerprint())) {
			valid = append(valid, a.Fingerprint())
		}
	}
	if slices.Equal(noted, valid) {
		return
	}
	if err := s.config.Cluster.NoteValidAdmins(valid); err != nil {
		s.config.Log.Warn("the valid admin tokens cannot be noted, so a recovery may have to be confirmed on a root's machine", "cause", err)
	}
}
