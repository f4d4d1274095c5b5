package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"wattlease/internal/protocol/wire"
)

// Directory tells a manager, an agent or a client where the roots are: where the cluster file
// says, until the roots tell of a change. It is safe for concurrent use.
type Directory struct {
	listed []string
	file   string // keeps what was learned for the next process; empty for none

	mu      sync.Mutex
	learned wire.RootList
	saving  sync.Mutex
}

// NewDirectory returns a directory that keeps nothing on disk.
func NewDirectory(listed []string) *Directory { return &Directory{listed: listed} }

// Directory returns the one for this cluster file. What it learns is kept in the unit's cache directory or
// else in the user's, since a cluster file is seldom writable. It is forgotten when the file's roots are edited.
func (c *Config) Directory() *Directory {
	d := NewDirectory(c.Roots)
	cache, _, _ := strings.Cut(os.Getenv("CACHE_DIRECTORY"), ":")
	if own, err := os.UserCacheDir(); err == nil {
		cache = cmp.Or(cache, filepath.Join(own, "wattlease"))
	}
	if cache == "" {
		return d
	}
	dir, _ := filepath.Abs(c.Dir) // it fails only without a working directory
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", dir, c.Roots))
	d.file = filepath.Join(cache, fmt.Sprintf("roots-%x.json", name[:8]))
	if data, err := os.ReadFile(d.file); err != nil || json.Unmarshal(data, &d.learned) != nil {
		d.learned = wire.RootList{} // the roots will tell it again
	}
	return d
}

// Addresses returns each root's host:port at its number less one, with "" where there is none. Those that only the cluster
// file still lists follow from wire.MaxRoots on, in the same way, since a restore from that file would put roots there again.
func (d *Directory) Addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.RootsVersion == (wire.RootsVersion{}) {
		return d.listed
	}
	addresses := slices.Concat(d.learned.Addresses[:], d.listed)
	for i, address := range d.listed {
		if slices.Contains(d.learned.Addresses[:], address) {
			addresses[wire.MaxRoots+i] = ""
		}
	}
	return addresses
}

// Version returns that of the list which was learned.
func (d *Directory) Version() wire.RootsVersion {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learned.RootsVersion
}

// Learn takes a list from a root, and reports whether it was news. It never waits for the disk.
func (d *Directory) Learn(list wire.RootList) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	isNews := list.Replaces(d.learned.RootsVersion)
	if isNews {
		d.learned = list
	}
	return isNews
}

// Save keeps what was learned.
func (d *Directory) Save() error {
	if d.file == "" {
		return errors.New("neither CACHE_DIRECTORY nor HOME is set")
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	d.mu.Lock()
	data, err := json.Marshal(d.learned)
	d.mu.Unlock()
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(d.file), 0o700)); err != nil {
		return err
	}
	return renameio.WriteFile(d.file, data, ownerOnly, renameio.WithTempDir(filepath.Dir(d.file)))
}
