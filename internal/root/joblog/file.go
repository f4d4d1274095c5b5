package joblog

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"wattlease/internal/root/boltfile"
)

const (
	// FileName is the archive's, in a root's data directory.
	FileName = "jobs.db"

	damagedSuffix = ".damaged"

	// witnessName is that of an empty file which shows that the directory has had an archive. One of the first version has not.
	witnessName = "had-jobs"
)

var errClosed = errors.New("the root has stopped")

// checkFile is replaced only by tests, which cannot make a disk fail.
var checkFile = boltfile.Check

// file opens an archive when it is needed, so that nothing wrong with it stops a root. A damaged one is set
// aside, and the next is filled from the other roots. Only a check of the whole file can find it damaged.
type file struct {
	path string
	log  *slog.Logger
	now  func() int64

	full atomic.Uint32 // the Day of head.Full, as the file was last used

	mu      sync.Mutex // is held throughout a use, since a panic in bbolt can leave its own locks held
	archive *archive
	reached uint64 // the archive's last record when it came under suspicion, until it has been opened again
	closed  bool
}

// NoteIfDeleted is called before Open, for a data directory that has kept its log. An archive that is missing from
// it counts as damaged: if every root's is gone, nothing is answered as if those jobs had never been.
func NoteIfDeleted(dir string, log *slog.Logger) {
	path := filepath.Join(dir, FileName)
	if exists(filepath.Join(dir, witnessName)) && !exists(path) {
		log.Error("the jobs' records were deleted, so this root copies the others'", "file", FileName)
		touch(path + damagedSuffix)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// touch makes an empty file if there is none. If it cannot, neither can the archive be written, which is reported.
func touch(path string) {
	if file, err := os.OpenFile(path, os.O_CREATE, 0o600); err == nil {
		file.Close()
	}
}

// start returns a follower that goes on from where the file has got to. It leaves an upgrade and the check of
// the records, which may take long, to the first use. The root takes part meanwhile.
func (f *file) start(creating bool) (found follower) {
	defer touch(filepath.Join(filepath.Dir(f.path), witnessName))
	if creating && !exists(f.path) {
		_ = createArchive(f.path, head{Native: true}, 0, leaveEmpty) // the next use tries again, and reports
	}
	if found, err := f.peek(); err == nil {
		return found
	}
	err := f.attempt(func(a *archive) (err error) {
		found, err = a.follower()
		return err
	})
	if err != nil {
		return newFollower()
	}
	return found
}

// peek checks and reads only the buckets that a follower needs, and closes the file again.
func (f *file) peek() (found follower, _ error) {
	if err := boltfile.Check(f.path, "meta", "book"); err != nil {
		return found, err
	}
	defer f.abandon()
	err := boltfile.Guard(func() error {
		a, err := openBolt(f.path, 0)
		if err != nil {
			return err
		}
		f.archive = a
		if err := a.view(func(c *contents) { a.latest = c.head }); err != nil || a.latest.Last == 0 {
			return errors.New("a file from before format 4 is checked first, since its records are needed too")
		}
		found, err = a.follower()
		return err
	})
	return found, err
}

func leaveEmpty(*archive) error { return nil }

func (f *file) use(do func(*archive) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.attempt(func(a *archive) error {
		if err := a.verifyPages(); err != nil {
			return err
		}
		if err := f.upgradeIfPlain(a); err != nil {
			return err
		}
		err := do(f.archive)
		f.full.Store(uint32(f.archive.latest.Full.Day))
		return err
	})
}

func (f *file) upgradeIfPlain(a *archive) error {
	if a.plain {
		return f.upgrade()
	}
	return nil
}

func (f *file) attempt(do func(*archive) error) error {
	if err := f.open(); err != nil {
		return err
	}
	err := boltfile.Guard(func() error { return do(f.archive) })
	if errors.Is(err, boltfile.ErrDamaged) {
		if f.archive != nil {
			f.reached = f.archive.latest.Last
		}
		f.abandon()
		_ = f.open() // which checks it; the next use reports an error
	}
	return err
}

// check looks for damage in the whole file.
func (f *file) check() error {
	if err := f.use(f.putBack); err != nil {
		return err
	}
	return f.use(func(a *archive) error {
		if err := boltfile.Check(f.path); err != nil {
			return err
		}
		return a.view((*contents).verify)
	})
}

// putBack writes the file again if it was removed while open, since every other root may have lost its own too.
func (f *file) putBack(a *archive) error {
	if exists(f.path) {
		return nil
	}
	copied, err := os.OpenFile(f.path+".copy", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(copied.Name())
	_, err = io.Copy(copied, io.NewSectionReader(a.file, 0, math.MaxInt64))
	if err := errors.Join(err, copied.Sync(), copied.Close()); err != nil {
		return err
	}
	if err := os.Rename(copied.Name(), f.path); err != nil {
		return err
	}
	f.log.Warn("the jobs' records were removed, so this root has written them again", "file", FileName)
	f.abandon()
	return f.open()
}

func (f *file) open() error {
	if f.closed {
		return errClosed
	}
	if f.archive != nil {
		return nil
	}
	err := f.openChecked(f.reached)
	switch {
	case errors.Is(err, boltfile.ErrDamaged):
		err = f.replace(err)
	case errors.Is(err, fs.ErrNotExist):
		f.reached, err = 0, f.openEmpty()
	}
	if err == nil {
		f.reached = 0
	}
	return err
}

func (f *file) openEmpty() error {
	var past lack
	past.add(0, Period{0, f.now()})
	if err := createArchive(f.path, head{Lacks: past}, 0, leaveEmpty); err != nil {
		return err
	}
	return f.openChecked(0)
}

// openChecked takes a record that the file must have reached.
func (f *file) openChecked(reached uint64) error {
	if err := checkFile(f.path); err != nil {
		return err
	}
	err := boltfile.Guard(func() error {
		a, err := openBolt(f.path, 0)
		if err != nil {
			return err
		}
		f.archive, a.plain = a, a.hasFormat1()
		if err = a.beginWatch(); err == nil && a.latest.Last < reached {
			return boltfile.Damaged("it has lost its last writes")
		}
		return err
	})
	if err != nil {
		f.abandon()
	}
	return err
}

// abandon lets go of the archive, even if a panic has left bbolt's locks held.
func (f *file) abandon() {
	if a := f.archive; a != nil {
		_ = syscall.Flock(int(a.file.Fd()), syscall.LOCK_UN) // or the next open times out, and says so
		go a.db.Close()
	}
	f.archive = nil
}

// replace sets the file aside, and opens an empty one. If even that cannot be written or read, the
// storage is at fault and the file may be sound. It is then put back, for the next use to try again.
func (f *file) replace(cause error) error {
	f.abandon()
	aside, wasDamaged := f.path+damagedSuffix, f.wasDamaged()
	keptAs, err := boltfile.SetAside(f.path, aside)
	if err != nil {
		return err
	}
	err = f.openEmpty()
	if (errors.Is(err, boltfile.ErrDamaged) || errors.Is(err, syscall.EIO)) && os.Rename(keptAs, f.path) == nil {
		if wasDamaged {
			touch(aside)
		}
		return err
	}
	f.reached = 0
	f.log.Error("the jobs' records are damaged, so this root copies the others'", "kept_as", filepath.Base(keptAs), "cause", cause)
	return err
}

// wasDamaged reports whether a file that was set aside is still there.
func (f *file) wasDamaged() bool { return exists(f.path + damagedSuffix) }

func (f *file) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if f.archive == nil {
		return nil
	}
	return f.archive.db.Close()
}
