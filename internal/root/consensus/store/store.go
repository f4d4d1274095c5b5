// Package store keeps a replica's term, snapshot and log in one file, and its mark in another.
// format.go has the part of the file that bbolt keeps, tail.go the part that is appended to, and reserve.go the room for a full disk.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/bbolt"

	"wattlease/internal/base/filelock"
	"wattlease/internal/root/boltfile"
	"wattlease/internal/root/consensus"
)

const (
	// FileName is the file in a data directory.
	FileName = "root.db"

	// DamagedName is what the file is renamed to if it cannot be read.
	DamagedName = FileName + ".damaged"

	newName = FileName + ".new"
)

// ErrInUse means that a running root has locked a data directory or a mark.
var ErrInUse = errors.New("another root is using it, and each needs its own")

// options are those of the file that is written. It is never opened for writing
// a second time, so its free list need not be stored.
var options = bbolt.Options{NoFreelistSync: true, NoStatistics: true}

// Store is an open data directory. It is not safe for concurrent use.
type Store struct {
	// Damage is why the file was set aside and the store began empty, if it did.
	Damage error

	path   string           // of the directory
	dir    *os.File         // locked
	stored consensus.Stored // what the file holds; the replica has the same data

	// The file is written through one of these.
	db   *bbolt.DB // while an older program must be able to open it
	tail *tail
	file fs.FileInfo // which file that is

	spoilt bool // the file may not be written again, so a new one must be made
}

// Open locks a data directory, which it creates if need be, and returns what it
// holds.
//
// Bbolt checks little of a file, and writing to a damaged one can crash. So Open
// only reads the old file, checks every record, and copies them to a new one.
func Open(dir string) (*Store, consensus.Stored, error) {
	s := &Store{path: dir}
	stored, err := s.open()
	if err != nil {
		return nil, stored, errors.Join(fmt.Errorf("data directory %s: %w", dir, err), s.Close())
	}
	return s, stored, nil
}

func (s *Store) open() (stored consensus.Stored, err error) {
	if err := s.lock(); err != nil {
		return stored, err
	}
	stored, err = load(s.name(FileName))
	if errors.Is(err, errDamaged) {
		s.Damage, stored = err, consensus.Stored{}
		_, err = boltfile.SetAside(s.name(FileName), s.name(DamagedName))
	}
	if err != nil {
		return stored, err
	}
	own := stored
	own.Entries = slices.Clone(own.Entries)
	return stored, s.rewrite(own)
}

func (s *Store) name(file string) string { return filepath.Join(s.path, file) }

// lock makes the directory if need be, and locks it unless that is done.
func (s *Store) lock() error {
	if err := os.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	if s.dir != nil {
		if held, err := s.dir.Stat(); err != nil || isAt(s.path, held) {
			return err
		}
	}
	dir, err := Lock(s.path)
	if err == nil {
		_ = filelock.Close(s.dir) // which is nil, or no longer the data directory
		s.dir = dir
	}
	return err
}

// Lock opens a data directory, and keeps every root out of it until filelock.Close.
func Lock(path string) (*os.File, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = lockFile(dir); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}

func lockFile(file *os.File) error {
	err := filelock.Take(file)
	if errors.Is(err, filelock.ErrHeld) {
		return ErrInUse
	}
	return err
}

// isAt reports whether path names the file.
func isAt(path string, file fs.FileInfo) bool {
	found, err := os.Stat(path)
	return err == nil && os.SameFile(found, file)
}

// Owner returns the id of the root that wrote a locked data directory. It is zero
// if the file is missing, cannot be read, or is too old to say.
func Owner(dir string) int {
	stored, _ := load(filepath.Join(dir, FileName))
	return int(stored.Seat.ID)
}

func load(path string) (stored consensus.Stored, err error) {
	if err := boltfile.Check(path); errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	file, err := os.Open(path)
	if err != nil {
		return stored, err
	}
	defer file.Close()
	err = boltfile.Guard(func() (err error) {
		stored, err = loadChecked(file)
		return err
	})
	return stored, err
}

func loadChecked(file *os.File) (stored consensus.Stored, _ error) {
	db, err := bbolt.Open(file.Name(), 0, &bbolt.Options{
		ReadOnly: true,
		OpenFile: func(string, int, fs.FileMode) (*os.File, error) { return file, nil },
	})
	if errors.Is(err, syscall.ENOMEM) {
		return stored, err
	} else if err != nil {
		return stored, fmt.Errorf("%w: %w", errDamaged, err)
	}
	defer db.Close()
	err = db.View(func(tx *bbolt.Tx) error {
		if stored, err = read(tx); err != nil || !hasTail(tx) {
			return err
		}
		return readTail(file, tx.Size(), &stored)
	})
	return stored, err
}

// rewrite puts a new file with these records in the place of the old one.
func (s *Store) rewrite(stored consensus.Stored) error {
	if err := os.RemoveAll(s.name(newName)); err != nil {
		return err
	}
	fresh := new(Store)
	draft, err := s.chooseDraft(stored)
	if err == nil {
		err = fresh.create(s.name(draft), stored)
	}
	if err == nil {
		err = s.install(draft)
	}
	if err != nil {
		return errors.Join(err, fresh.closeFile(), os.RemoveAll(s.name(newName)))
	}
	_ = s.closeFile() // it may well fail, and nothing depends on that file now
	s.db, s.tail, s.file = fresh.db, fresh.tail, fresh.file
	err = s.dir.Sync()
	if s.spoilt = err != nil; !s.spoilt {
		s.stored = stored
	}
	s.renewReserve(stored)
	return err
}

func (s *Store) create(path string, stored consensus.Stored) (err error) {
	if stored.Format >= tailFormat {
		s.tail, err = beginTail(path, stored)
	} else if s.db, err = bbolt.Open(path, 0o600, &options); err == nil {
		err = s.db.Update(func(tx *bbolt.Tx) error { return initialize(tx, stored) })
	}
	if err == nil {
		s.file, err = os.Stat(path)
	}
	return err
}

// renew makes a new file that has w too.
func (s *Store) renew(w consensus.Write) error {
	if _, err := os.Lstat(s.name(FileName)); err == nil && !isAt(s.name(FileName), s.file) {
		return fmt.Errorf("another file was put in the place of %s while this root ran: move it away", s.name(FileName))
	}
	if err := s.lock(); err != nil {
		return err
	}
	return s.rewrite(s.stored.After(w))
}

// WasDamaged reports whether a file that was set aside, at this start or an
// earlier one, is still there.
func (s *Store) WasDamaged() bool {
	_, err := os.Stat(s.name(DamagedName))
	return err == nil
}

// Write stores w and syncs it. After an error it may be given the same w again.
func (s *Store) Write(w consensus.Write) error {
	if s.spoilt || w.Format >= tailFormat && (s.tail == nil || w.Snapshot != nil || w.Format > s.stored.Format) {
		return s.renew(w)
	}
	harmless, err := s.change(w)
	if errors.Is(err, errNoRoom) && s.reserveHasMoreRoom() {
		return s.renew(w)
	}
	if refusal, ok := errors.AsType[*fs.PathError](err); ok {
		refusal.Path = s.name(FileName) // it was opened under its first name
		err = refusal
	}
	if err == nil && !isAt(s.name(FileName), s.file) {
		err = fmt.Errorf("%s was deleted or moved while this root ran, so it will be written again", s.name(FileName))
	}
	switch {
	case err != nil:
		s.spoilt = !harmless
	case w.Snapshot != nil:
		s.stored = s.stored.After(w)
	default:
		extend(&s.stored, w)
	}
	return err
}

// change writes to the open file. A write that the system refuses, as on a full disk, is harmless. But after
// a failed sync the disk may hold other pages than the kernel shows, and no later sync would mend them.
func (s *Store) change(w consensus.Write) (harmless bool, err error) {
	if s.tail != nil {
		err = s.tail.append(w)
		return errors.Is(err, errNoRoom), err
	}
	err = s.db.Update(func(tx *bbolt.Tx) error { return write(tx, headOf(s.stored), w) })
	_, refused := errors.AsType[*fs.PathError](err)
	return refused, err
}

func (s *Store) closeFile() (err error) {
	if s.db != nil {
		err = s.db.Close()
	} else if s.tail != nil {
		err = s.tail.file.Close()
	}
	s.db, s.tail = nil, nil
	return err
}

// Close closes the file and unlocks the directory.
func (s *Store) Close() error {
	if s.dir == nil {
		return nil
	}
	return errors.Join(s.closeFile(), filelock.Close(s.dir))
}
