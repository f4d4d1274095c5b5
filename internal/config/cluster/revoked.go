package cluster

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const revokedNote = "The admin token whose SHA-256 begins as this file's name ends was revoked. While this file is here, no recovery admits it.\n"

// AdminRevokedFile returns the path of the note that the token of AdminHash has been revoked. Like
// the note of the creation, it outlasts the roots' data directories.
func (c *Config) AdminRevokedFile() string {
	return filepath.Join(c.Dir, rootsDir, "revoked-"+hex.EncodeToString(c.AdminHash[:8]))
}

// AdminRevoked reports whether that note may be there.
func (c *Config) AdminRevoked() bool { return mayExist(c.AdminRevokedFile()) }

// NoteAdminRevoked writes the note. Only its name counts, so on a full disk it is left empty.
func (c *Config) NoteAdminRevoked() error {
	if writeNote(c.AdminRevokedFile(), revokedNote) == nil {
		return nil
	}
	return writeNote(c.AdminRevokedFile(), "")
}

func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
