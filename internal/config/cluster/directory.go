package cluster

import (
	"slices"
	"sync"

	"wattlease/internal/protocol/wire"
)

// Directory tells a manager, an agent or a client where the roots are: where the cluster file
// says, until the roots tell of a change. It is safe for concurrent use.
type Directory struct {
	listed []string
	file   cacheFile

	mu      sync.Mutex
	learned wire.RootList
}

// NewDirectory returns a directory that keeps nothing on disk.
func NewDirectory(listed []string) *Directory { return &Directory{listed: listed} }

// Directory returns the one for this cluster file. What it learns is cached.
func (c *Config) Directory() *Directory {
	d := NewDirectory(c.Roots)
	if d.file.path = c.cachePath("roots", nil); !d.file.load(&d.learned) {
		d.learned = wire.RootList{} // the roots will tell it again
	}
	return d
}

// Addresses returns each root's host:port at its number less one, with "" where there is none.
// A root that was removed is left out although the file lists it: its machine may now serve a rehearsal, or an old copy of the cluster.
func (d *Directory) Addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.RootsVersion == (wire.RootsVersion{}) {
		return d.listed
	}
	return slices.Clone(d.learned.Addresses[:])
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
	// A recovery keeps at least one root, or else needs a new cluster file. So of two clusters with no root in
	// common the later is a copy, on a machine that this process had not yet known to be removed.
	if d.learned.Epoch != 0 && list.Epoch != d.learned.Epoch && !shareARoot(list, d.learned) {
		isNews = list.Index != 0 && list.Epoch < d.learned.Epoch
	}
	if isNews {
		d.learned = list
	}
	return isNews
}

func shareARoot(a, b wire.RootList) bool {
	return slices.ContainsFunc(a.Addresses[:], func(address string) bool { return address != "" && HasAddress(b.Addresses[:], address) })
}

// Save keeps what was learned.
func (d *Directory) Save() error {
	return d.file.save(func() any {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.learned
	})
}
