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

const damagedSuffix = ".damaged"

var errClosed = errors.New("the root has stopped")

// file opens an archive when it is needed, so that nothing wrong with it stops a root.
// A damaged one is set aside, and the next is filled from the other roots.
type file struct {
	path string
	log  *slog.Logger
	now  func() int64

	mu      sync.Mutex
	archive *archive
	closed  bool
}

// use gives up on do if the archive is set aside meanwhile, since a panic in bbolt may leave a lock held for ever.
func use[T any](f *file, do func(*archive) (T, error)) (none T, _ error) {
	a, err := guard(f.open)
	if err != nil {
		return none, f.setAsideIfDamaged(nil, err)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = guard(func() (T, error) { return do(a) })
		done <- err
	}()
	select {
	case err := <-done:
		return result, f.setAsideIfDamaged(a, err)
	case <-a.abandoned:
		return none, ErrCopying
	}
}

// do is use for work that has no result.
func (f *file) do(work func(*archive) error) error {
	_, err := use(f, func(a *archive) (any, error) { return nil, work(a) })
	return err
}

func (f *file) setAsideIfDamaged(a *archive, err error) error {
	damage := []error{errDamaged, berrors.ErrInvalid, berrors.ErrChecksum, berrors.ErrVersionMismatch}
	if !slices.ContainsFunc(damage, func(kind error) bool { return errors.Is(err, kind) }) {
		return err
	}
	f.setAside(a, err)
	return fmt.Errorf("%w, since %w", ErrCopying, err)
}

// guard is needed since bbolt panics on a damaged page, and faults on a file that was cut short.
func guard[T any](do func() (T, error)) (_ T, err error) {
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
		f.archive, err = openArchive(f.path, f.now)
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
		close(damaged.abandoned)
		go damaged.db.Close() // it may wait for ever
	}
	err := os.Rename(f.path, f.path+damagedSuffix)
	f.log.Error("the jobs' records are damaged, so this root copies the others'", "kept_as", FileName+damagedSuffix, "cause", errors.Join(cause, err))
}

// keptDamaged reports whether a file that was set aside is still there.
func (f *file) keptDamaged() bool {
	_, err := os.Stat(f.path + damagedSuffix)
	return err == nil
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
