package cli

import (
	"os"
	"path/filepath"

	"wattlease/internal/config/cluster"
)

// HallNames returns the names of the directories in halls/. Each has a cluster's file, its certificate and a token.
func (f *Connection) HallNames() (names []string) {
	dir := filepath.Join(f.Cluster, cluster.HallsDir)
	entries, _ := os.ReadDir(dir) // most clusters have none
	for _, entry := range entries {
		if info, err := os.Stat(filepath.Join(dir, entry.Name())); err != nil || info.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names
}

// ToHall returns the connection to one of those.
func (f *Connection) ToHall(name string) Connection {
	own := *f
	own.Cluster = filepath.Join(f.Cluster, cluster.HallsDir, name)
	if own.TokenFile != "" {
		own.TokenFile = filepath.Join(own.Cluster, filepath.Base(f.TokenFile))
	}
	return own
}
