package cluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"wattlease/internal/protocol/seal"
)

// Create writes a new cluster into c.Dir, which must be empty or absent, and
// returns it with the first admin token. It sets AdminHash. Nodes' keys are left
// to WriteNodeKeys.
func Create(c Config) (created *Config, adminToken string, err error) {
	if n := len(c.Roots) - len(c.Vacant()); n < 3 || n != len(c.Roots) {
		return nil, "", faultIn("roots", "a cluster has 3 to 7 roots, and best 4 or 6, not %d, and none has an empty address", len(c.Roots))
	}
	if err := c.Complete(); err != nil {
		return nil, "", err
	}
	if _, err := c.NodeNames(); err != nil && !c.IsSite {
		return nil, "", err
	}
	adminToken, c.AdminHash = NewToken()
	document, err := c.marshal()
	if err != nil {
		return nil, "", err
	}
	ca, caKey, certificate, err := issue(c.Roots)
	if err != nil {
		return nil, "", err
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return nil, "", err
	}
	if entries, _ := os.ReadDir(c.Dir); len(entries) > 0 {
		return nil, "", fmt.Errorf("%s is not empty, and nothing in it was changed; choose a new directory", c.Dir)
	}
	secret := keyText(seal.NewSecret())
	for _, f := range []struct {
		name string
		data []byte
		mode fs.FileMode
	}{
		{filepath.Join(rootsDir, secretName), secret, ownerOnly},
		{filepath.Join(rootsDir, tlsName), certificate, ownerOnly},
		{filepath.Join(managersDir, secretName), secret, ownerOnly},
		{tokenName, []byte(adminToken + "\n"), ownerOnly},
		{caKeyName, caKey, ownerOnly},
		{caName, ca, 0o644},
		{fileName, document, 0o644}, // last, so that a half-written directory does not load
	} {
		if c.IsSite && filepath.Dir(f.name) == managersDir {
			continue
		}
		if err := writeNew(filepath.Join(c.Dir, f.name), f.data, f.mode); err != nil {
			return nil, "", err
		}
	}
	return &c, adminToken, syncAll(c.Dir)
}
