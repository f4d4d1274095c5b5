package cluster

import (
	"os"
	"path/filepath"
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
	learned learned
}

// learned is what the roots have told a Directory.
type learned struct {
	wire.RootList

	// Aliases has the cluster file's addresses for the list's roots, if this machine knows them by other addresses than they do themselves.
	Aliases *[wire.MaxRoots]string

	// Offered is a recovered cluster's first list, while there is no other. It only adds to the file's, since it may be a rehearsal's.
	Offered wire.RootList
}

// NewDirectory returns a directory that keeps nothing on disk.
func NewDirectory(listed []string) *Directory { return &Directory{listed: listed} }

// Directory returns the one for this cluster file. What it learns is cached, until the file's roots are edited.
func (c *Config) Directory() *Directory {
	d := NewDirectory(c.Roots)
	d.file.path = c.cachePath("roots", c.Roots)
	var before []string
	last := cacheFile{path: c.cachePath("listed", "")}
	if last.load(&before) && !slices.Equal(before, c.Roots) {
		_ = os.Remove(d.file.path) // any is from an earlier time at which the file had these roots
		var known learned
		if former := (cacheFile{path: c.cachePath("roots", before)}); former.load(&known) && known.has(c.Roots) {
			_ = os.Rename(former.path, d.file.path) // or the roots will tell it again
		}
	}
	if !slices.Equal(before, c.Roots) {
		_ = last.save(func() any { return c.Roots }) // then no list can be kept either
	}
	if !d.file.load(&d.learned) {
		d.learned = learned{} // the roots will tell it again
	} else if d.learned.Epoch != 0 {
		d.take(d.learned.RootList) // 0.4.0 kept no aliases
		if !shareARoot(c.Roots, d.learned.Addresses[:]) && c.writtenAfter(d.file.path) {
			copy(d.learned.Aliases[:], c.Roots)
		}
	}
	return d
}

// has reports whether the list is that of a cluster file.
func (l *learned) has(roots []string) bool {
	var listed [wire.MaxRoots]string
	copy(listed[:], roots)
	return l.Addresses == listed
}

// writtenAfter reports whether the cluster file is newer than another file. Its roots may have been edited twice while no process ran.
func (c *Config) writtenAfter(path string) bool {
	own, errOwn := os.Stat(filepath.Join(c.Dir, fileName))
	other, errOther := os.Stat(path)
	return errOwn == nil && errOther == nil && own.ModTime().After(other.ModTime())
}

// Addresses returns each root's host:port at its number less one, with "" where there is none. Other addresses
// for the same numbers may follow from wire.MaxRoots on.
//
// A root that was removed is left out although the file lists it: its machine may now serve a rehearsal, or an old copy of the cluster.
func (d *Directory) Addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.Aliases == nil {
		return withOthers(d.listed, d.learned.Offered.Addresses)
	}
	return withOthers(d.learned.Addresses[:], *d.learned.Aliases)
}

func withOthers(first []string, others [wire.MaxRoots]string) []string {
	all := slices.Clone(first)
	for i, address := range others {
		if address != "" && !HasAddress(first, address) {
			all = append(all, make([]string, wire.MaxRoots+i-len(all))...)
			all = append(all, address)
		}
	}
	return all
}

// Version returns that of the list which was learned.
func (d *Directory) Version() wire.RootsVersion {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learned.RootsVersion
}

// IsOfRecovery reports whether a list shows a recovery that was not known.
func (d *Directory) IsOfRecovery(list wire.RootList) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.Epoch == 0 {
		return list.Index == 0 && list.Epoch > d.learned.Offered.Epoch
	}
	return list.Epoch > d.learned.Epoch
}

// Learn takes a list from a root, and reports whether it was news. It never waits for the disk.
func (d *Directory) Learn(list wire.RootList) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if list.Index == 0 && d.learned.RootsVersion == (wire.RootsVersion{}) {
		offered := d.learned.Offered
		isNews := list.Epoch > offered.Epoch
		if areRivals(list, offered) {
			isNews = !isNews
		}
		if isNews {
			d.learned.Offered = list
		}
		return isNews
	}
	isNews := list.Replaces(d.learned.RootsVersion)
	if areRivals(list, d.learned.RootList) {
		isNews = list.Index != 0 && list.Epoch < d.learned.Epoch
	}
	if isNews {
		d.take(list)
	}
	return isNews
}

// take keeps each alias for as long as its root stays. A file with no address of the first list holds aliases, since one of them has answered.
func (d *Directory) take(list wire.RootList) {
	l := &d.learned
	if l.Aliases == nil {
		l.RootList, l.Aliases = list, new([wire.MaxRoots]string)
		if !shareARoot(d.listed, list.Addresses[:]) {
			copy(l.Aliases[:], d.listed)
		}
	}
	for i, address := range list.Addresses {
		if address == "" || address != l.Addresses[i] {
			l.Aliases[i] = ""
		}
	}
	l.RootList = list
}

// areRivals reports whether two lists are of clusters with no root in common. A recovery keeps at least one, or else needs
// a new cluster file. So the later is a copy, on a machine that this process had not yet known to be removed.
func areRivals(list, known wire.RootList) bool {
	return known.Epoch != 0 && list.Epoch != known.Epoch && !shareARoot(list.Addresses[:], known.Addresses[:])
}

func shareARoot(a, b []string) bool {
	return slices.ContainsFunc(a, func(address string) bool { return address != "" && HasAddress(b, address) })
}

// Save keeps what was learned.
func (d *Directory) Save() error {
	return d.file.save(func() any {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.learned
	})
}
