package cluster

import (
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"wattlease/internal/base/text"
)

// SessionFile returns where this user keeps a session with the cluster. Its name comes from the CA, so
// that every copy of the cluster's directory finds it, and no other cluster is sent it.
func (c *Config) SessionFile() (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("there is no place for a session: %w", err)
	}
	trusted, err := text.Read(c.CAFile())
	if first, _ := pem.Decode(trusted); first != nil { // `root add` may append another
		trusted = first.Bytes
	}
	hash := sha256.Sum256(trusted)
	return filepath.Join(dir, "wattlease", fmt.Sprintf("session-%x", hash[:8])), err
}

// WriteSession replaces a file that ReadToken accepts.
func WriteSession(path, token string) error {
	return renameio.WriteFile(path, []byte(token+"\n"), ownerOnly, renameio.WithTempDir(filepath.Dir(path)), renameio.IgnoreUmask(), renameio.WithStaticPermissions(ownerOnly))
}
