package rootd

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"

	"wattlease/internal/config/cluster"
)

// A cluster file drops a root as soon as its removal is saved, but the root votes until the others can do without it.
// Only the log can say when that is. So a root keeps its own address with its data, and can restart without the file's.

func (c Config) addressFile() string { return filepath.Join(c.DataDir, "address-"+strconv.Itoa(c.ID)) }

// keptAddress returns where this root last listened, or "".
func (c Config) keptAddress() string {
	address, _ := os.ReadFile(c.addressFile())
	return string(address)
}

func (s *Server) keepAddress() {
	c := s.config
	if address := c.Cluster.Roots[c.ID-1]; address != c.keptAddress() {
		if err := renameio.WriteFile(c.addressFile(), []byte(address), 0o600, renameio.WithTempDir(c.DataDir)); err != nil {
			c.Log.Warn("this root's address cannot be kept, so it will start only while the cluster file lists it", "cause", err)
		}
	}
}

// withOwnAddress returns the cluster file, with the kept address if the file has dropped this root.
// Such a root may only go on as it was, and begins no recovery.
func (c Config) withOwnAddress() *cluster.Config {
	kept := c.keptAddress()
	if kept == "" || c.mustCreate() || c.AcceptLoss || c.ID <= len(c.Cluster.Roots) && c.Cluster.Roots[c.ID-1] != "" {
		return c.Cluster
	}
	file := *c.Cluster
	file.Roots = slices.Concat(file.Roots, make([]string, max(c.ID-len(file.Roots), 0)))
	file.Roots[c.ID-1] = kept
	return &file
}
