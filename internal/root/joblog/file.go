package joblog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"sync"

	berrors "go.etcd.io/bbolt/errors"
)

// FileName is the archive's, in a root's data directory.
const FileName = "jobs.db"

var errClosed = errors.New("the root has stopped")

// file opens an archive when it is needed, so that nothing wrong with it stops a root.
// A damaged one is set aside, and the next is filled from the other roots.
type file struct {
	path string
	log  *slog.Logger

	mu      sync.Mutex
	archive *archive
	closed  bool
}

func (f *file) use(do func(*archive) error) error {
	var a *archive
	err := guard(func() (err error) {
		a, err = f.open()
		if err != nil {
			return err
		}
		return do(a)
	})
	damage := []error{errDamaged, berrors.ErrInvalid, berrors.ErrChecksum, berrors.ErrVersionMismatch}
	if slices.ContainsFunc(damage, func(kind error) bool { return errors.Is(err, kind) }) {
		f.setAside(a, err)
	}
	return err
}

// guard is needed since bbolt panics on a damaged page, and faults on a file that was cut short.
func guard(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return do()
}

func (f *file) open() (_ *archive, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, errClosed
	}
	if f.archive == nil {
		f.archive, err = openArchive(f.path)
	}
	return f.archive, err
}

// setAside takes nil for an archive that did not open.
func (f *file) setAside(damaged *archive, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.archive != damaged || f.closed {
		return
	}
	f.archive = nil
	if damaged != nil {
		go damaged.db.Close() // it may wait for ever on a lock that a panic left held
	}
	err := os.Rename(f.path, f.path+".damaged")
	f.log.Error("the jobs' records are damaged, so this root copies the others'", "kept_as", FileName+".damaged", "cause", errors.Join(cause, err))
}

func (f *file) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if f.archive == nil {
		return nil
	}
	return f.archive.db.Close()
}
