package rootd

import (
	"fmt"

	"wattlease/internal/root/state"
)

// After a recovery, any token may be one whose revocation was lost. Only the admin's token that the
// cluster file names works until it has confirmed the others: whoever recovers the roots controls that file.

const adminAdvice = "put the SHA-256 of a valid admin token in its place, in the cluster file of every root"

// trustedAdmin returns the hash of that token, or zeros if this root has seen it revoked.
func (c Config) trustedAdmin() (hash [32]byte) {
	if c.Cluster.AdminRevoked() {
		return hash
	}
	return c.Cluster.AdminHash
}

// checkAdmin refuses to recover a state that no token could confirm.
func (c Config) checkAdmin(recovered *state.State) error {
	switch {
	case !recovered.KeysInDoubt:
		return nil
	case c.Cluster.AdminRevoked():
		return fmt.Errorf("%s says that the token of admin_token_sha256 was revoked: %s", c.Cluster.AdminRevokedFile(), adminAdvice)
	case !recovered.HasAdmin(c.Cluster.AdminHash):
		return fmt.Errorf("the backup lacks the admin token of admin_token_sha256: %s, or give --new-tokens", adminAdvice)
	}
	return nil
}

// watchAdmin notes the revocation of that token outside the data directory. It runs after each entry.
func (s *Server) watchAdmin(current *state.State) {
	c, had := s.config, s.hasAdmin
	s.hasAdmin = current.HasAdmin(c.Cluster.AdminHash)
	if !had || s.hasAdmin || c.Disposable {
		return
	}
	s.work.Go(func() {
		c.Log.Warn("the token of admin_token_sha256 is revoked, and a recovery will need that entry: " + adminAdvice)
		if err := c.Cluster.NoteAdminRevoked(); err != nil {
			c.Log.Error("that revocation could not be noted, so a recovery could undo it", "cause", err)
		}
	})
}
