package cluster

import (
	"encoding/pem"
	"os"
	"slices"
	"sync"

	"wattlease/internal/base/text"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Directory tells a manager, an agent or a client which cluster is its own, and where the roots are. It is safe for concurrent use.
//
// An address proves little. One that only the cluster file has may lead to a root through NAT, or to a retired machine
// on which a restore is rehearsed, with the same keys. So all are asked, and who answers is judged by its list of roots:
// that must continue the known list. No epoch is taken up without such a list.
type Directory struct {
	listed []string
	file   cacheFile

	mu       sync.Mutex
	learned  learned
	followed uint64 // the epoch that this process follows, or 0
}

// learned is what the roots have told a Directory. While it has no version, whoever answers at the file's addresses is believed.
type learned struct {
	wire.RootList

	Previous *wire.RootList // the list that this one continued, if that is known
	Copy     uint64         // the epoch that last turned out to be a copy of the cluster, or 0

	Cleared wire.RootsVersion `json:",omitzero"` // of the list that an edit of the cluster file cleared. An edit says where roots are, and undoes no change of them

	ClearedProof uint64 `json:",omitempty"`
}

// latest returns the later of the two versions, with its proof.
func (l *learned) latest() (wire.RootsVersion, uint64) {
	if l.Cleared.After(l.RootsVersion) {
		return l.Cleared, l.ClearedProof
	}
	return l.RootsVersion, l.Proof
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
		if former := (cacheFile{path: c.cachePath("roots", before)}); former.load(&known) {
			if !isListOf(known.RootList, c.Roots) {
				version, proof := known.latest()
				known = learned{Cleared: version, ClearedProof: proof}
			}
			_ = d.file.save(func() any { return known }) // or the roots will tell it again
		}
	}
	if !slices.Equal(before, c.Roots) {
		_ = last.save(func() any { return c.Roots }) // then no list can be kept either
	}
	if !d.file.load(&d.learned) {
		d.learned = learned{} // the roots will tell it again
	}
	if l := &d.learned; l.Previous == nil && l.Index == 0 {
		l.Previous = new(wire.RootList) // 0.4.0 kept none, and took a rehearsal's list as readily as a restore's
	}
	trusted, _ := text.Read(c.CAFile())                // managers and agents need not have one
	if first, _ := pem.Decode(trusted); first != nil { // `root add` may append another
		c.NoteKey(d, "the CA", first.Bytes, 0)
	}
	return d
}

// NoteKey has a directory forget its epoch if the key of that name has been replaced by one from another `init`. No rehearsal
// has new keys, so the next list is believed. The learned addresses are still asked, since the file's may be out of date.
func (c *Config) NoteKey(d *Directory, name string, key []byte, serial uint64) {
	var before string
	last, hash := cacheFile{path: c.cachePath("key", name)}, keyHash(key)
	if last.load(&before) && before != hash && serial == 0 {
		d.Follow(0)
		_ = d.Save() // or the next list that it learns is saved
	}
	if before != hash {
		_ = last.save(func() any { return hash }) // then no list can be kept either
	}
}

// isListOf reports whether a list is that of a cluster file.
func isListOf(list wire.RootList, roots []string) bool {
	var listed [wire.MaxRoots]string
	copy(listed[:], roots)
	return list.Addresses == listed
}

// Addresses returns each root's host:port at its number less one, with "" where there is none.
// The cluster file's other addresses follow in the same way, from wire.MaxRoots on.
func (d *Directory) Addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	roots := d.roots()
	all := slices.Clone(roots)
	for i, address := range d.listed {
		if address != "" && !HasAddress(roots, address) {
			all = append(all, make([]string, wire.MaxRoots+i-len(all))...)
			all = append(all, address)
		}
	}
	return all
}

func (d *Directory) roots() []string {
	if d.learned.RootList == (wire.RootList{}) {
		return d.listed
	}
	return d.learned.Addresses[:]
}

// Lists reports whether an address is known to be that of a root which has served.
func (d *Directory) Lists(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.learned.Invited != 0 {
		return HasAddress(d.learned.Serving(), address)
	}
	return HasAddress(d.roots(), address)
}

// Version returns that of the list which was learned.
func (d *Directory) Version() wire.RootsVersion {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learned.RootsVersion
}

// Latest returns the latest version that this process has ever learned, and its proof, even if it no longer has that list.
// One that was cleared counts only in the epoch that is followed, since it may have been a rehearsal's.
func (d *Directory) Latest() (_ wire.RootsVersion, proof uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := &d.learned; l.Cleared.Epoch == d.followed {
		return l.latest()
	}
	return d.learned.RootsVersion, d.learned.Proof
}

// Learn takes a list, and reports whether it was news. fromRoot says that it came from an address that the directory lists.
// It never waits for the disk.
func (d *Directory) Learn(list wire.RootList, fromRoot bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := &d.learned
	switch {
	case continues(list, l.RootList), fromRoot && list.Epoch > l.Epoch:
		l.Previous, l.RootList = new(l.RootList), list
	case d.isExposedBy(list):
		l.Copy, l.RootList = l.Epoch, list
	case list.Epoch > max(l.Epoch, l.Copy):
		l.Copy = list.Epoch
	default:
		return false
	}
	return true
}

// continues reports whether a list is a later one of the same cluster. A recovery keeps at least one root, or else needs a new cluster file.
func continues(list, known wire.RootList) bool {
	if list.Epoch == known.Epoch {
		return list.Epoch != 0 && list.Index > known.Index
	}
	return list.Epoch > known.Epoch && (known.Epoch == 0 || shareARoot(list.Addresses[:], known.Serving()))
}

// isExposedBy reports whether a list shows the known one to be a copy's: the cluster had already given up the roots which that seemed to keep.
func (d *Directory) isExposedBy(list wire.RootList) bool {
	l := &d.learned
	wasMissed := l.Previous != nil && continues(list, *l.Previous) && !isListOf(list, d.listed)
	return wasMissed && list.Epoch < l.Epoch && !shareARoot(list.Serving(), l.Addresses[:])
}

// Admits reports whether a fence's epoch may lead this process. wall is as in Fence.Misdated.
// A list alone ends no epoch, since the roots that told it may never come to lead.
func (d *Directory) Admits(f lease.Fence, wall uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := lease.Fence{Epoch: d.learned.Epoch}
	if f.Epoch < known.Epoch {
		return d.followed == 0 || d.followed == f.Epoch || known.Misdated(f, wall)
	}
	return known.Epoch == 0 || known.Epoch == f.Epoch
}

// Guide returns a memory that may leave a copy of the cluster for the true one, and that tells the directory which epoch is followed.
func (d *Directory) Guide(memory lease.Memory) lease.Memory {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.followed = memory.Epoch
	keep := memory.Keep
	memory.Keep = func(epoch uint64) {
		d.Follow(epoch)
		keep(epoch)
	}
	memory.IsCopy = func(epoch uint64) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.learned.Epoch != 0 && d.learned.Epoch < epoch && epoch <= d.learned.Copy
	}
	return memory
}

// Follow notes that an epoch is the true one. A list with a higher epoch was then misdated, and gives way to the next that comes.
func (d *Directory) Follow(epoch uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.followed = epoch; epoch < d.learned.Epoch {
		d.learned = learned{RootList: wire.RootList{Addresses: d.learned.Addresses}, Cleared: d.learned.Cleared, ClearedProof: d.learned.ClearedProof}
	}
	if epoch < d.learned.Cleared.Epoch {
		d.learned.Cleared, d.learned.ClearedProof = wire.RootsVersion{}, 0
	}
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
