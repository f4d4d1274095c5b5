package rootd

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/root/state"
)

// After a recovery, any token may be one whose revocation was lost. Only the admin's token that the
// cluster file names works until it has confirmed the others: whoever recovers the roots controls that file.

const (
	adminAdvice   = "put the SHA-256 of a valid admin token in its place, in the cluster file of every root"
	noAdminAdvice = ". If you have none, put that of a long random text there, and give --new-tokens"
)

// adminGap spaces the readings of the cluster file while the tokens are in doubt.
const adminGap = time.Second

// trustedAdmin returns the hash of that token, or zeros if this root has seen it revoked.
func (c Config) trustedAdmin() (hash [32]byte) {
	if c.Cluster.AdminRevoked() {
		return hash
	}
	return c.Cluster.AdminHash
}

// checkAdmin refuses to restore a backup that the cluster file's token could not confirm.
func (c Config) checkAdmin(recovered *state.State) error {
	admin, found := recovered.Admin(c.Cluster.AdminHash)
	switch {
	case c.Cluster.AdminRevoked():
		return fmt.Errorf("%s says that the token of admin_token_sha256 was revoked: %s", c.Cluster.AdminRevokedFile(), adminAdvice)
	case !found:
		return fmt.Errorf("the backup lacks the admin token of admin_token_sha256: %s%s", adminAdvice, noAdminAdvice)
	case admin.Expired(time.Now()):
		return fmt.Errorf("the token of admin_token_sha256, which is %s's, has expired: %s%s", admin.Name, adminAdvice, noAdminAdvice)
	}
	return nil
}

// watchAdmin runs after each entry. It goes by the cluster file as it is now, since naming another admin there needs no restart.
func (s *Server) watchAdmin(current *state.State) {
	c, before, epoch := s.config, s.accounts, s.epoch
	s.accounts, s.epoch = current.Accounts, current.Epoch
	s.tokensInDoubt.Store(current.Doubts.Has(state.DoubtKeys))
	if current.Doubts.Has(state.DoubtKeys) && current.Epoch != epoch {
		s.root.TrustAdmin(c.reread().trustedAdmin())
	}
	if !slices.Equal(before, s.accounts) && !c.Disposable {
		after := s.accounts
		s.admins.due.Store(true)
		if epoch != 0 && current.Epoch != epoch && current.LostEverything() { // what it took for the first day was not
			s.admins.void.Store(true)
		}
		s.work.Go(func() { s.noteRevokedAdmin(before, after) })
	}
}

// followAdmin reads the cluster file again and again while the tokens are in doubt, since an admin who
// is locked out corrects it only then. A file that cannot be read, as in the middle of an edit, changes nothing.
func (s *Server) followAdmin() {
	c := s.config
	for {
		select {
		case <-time.After(adminGap):
		case <-s.ctx.Done():
			return
		}
		if !s.tokensInDoubt.Load() {
			continue
		}
		if file, err := c.Cluster.Reload(); err == nil {
			c.Cluster = file
			hash := c.trustedAdmin()
			s.post(func() { s.root.Do(func() { s.root.TrustAdmin(hash) }) })
		}
	}
}

// reread returns the configuration with the admin that the cluster file names now.
func (c Config) reread() Config {
	file, err := c.Cluster.Reload()
	if err != nil {
		c.Log.Warn("the cluster file cannot be read again, so admin_token_sha256 stays as it was when this root started", "cause", err)
		return c
	}
	c.Cluster = file
	return c
}

// noteRevokedAdmin notes the revocation of the cluster file's admin token outside the data directory.
func (s *Server) noteRevokedAdmin(before, after []state.Account) {
	c := s.config.reread()
	isNamed := func(a state.Account) bool { return a.Hash == c.Cluster.AdminHash }
	if !slices.ContainsFunc(before, isNamed) || slices.ContainsFunc(after, isNamed) {
		return
	}
	c.Log.Warn("the token of admin_token_sha256 is revoked, and a recovery will need that entry: " + adminAdvice)
	err := c.Cluster.NoteAdminRevoked()
	if err != nil {
		c.Log.Error("that revocation could not be noted, so a recovery could undo it; trying again", "cause", err)
	}
	for err != nil && s.pause(adminGap) {
		err = c.Cluster.NoteAdminRevoked()
	}
}
