// Package store keeps a replica's term, snapshot and log in one bbolt file, and
// its mark in another file.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"go.etcd.io/bbolt"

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

	path string   // of the directory
	dir  *os.File // locked
	db   *bbolt.DB
	file fs.FileInfo // which file db is
	head head

	spoilt bool // db may not be written again, so its records must be copied to a new file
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
		err = os.Rename(s.name(FileName), s.name(DamagedName))
	}
	if err != nil {
		return stored, err
	}
	return stored, s.rewrite(stored)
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
		_ = s.dir.Close() // which is nil, or no longer the data directory
		s.dir = dir
	}
	return err
}

// Lock opens a data directory, and keeps every root out of it until it is closed.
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
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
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
	// A sector that cannot be read is a fault in bbolt's mapping, and a bucket whose name is damaged is nil.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	db, err := bbolt.Open(path, 0, &bbolt.Options{
		ReadOnly: true,
		OpenFile: func(string, int, fs.FileMode) (*os.File, error) { return file, nil },
	})
	if errors.Is(err, syscall.ENOMEM) {
		return stored, err
	} else if err != nil {
		return stored, fmt.Errorf("%w: %w", errDamaged, err)
	}
	defer db.Close()
	return readAll(db)
}

func readAll(db *bbolt.DB) (stored consensus.Stored, err error) {
	err = db.View(func(tx *bbolt.Tx) error {
		stored, err = read(tx)
		return err
	})
	return stored, err
}

// rewrite puts a new file with these records in the place of the old one.
func (s *Store) rewrite(stored consensus.Stored) error {
	if err := os.RemoveAll(s.name(newName)); err != nil {
		return err
	}
	db, err := bbolt.Open(s.name(newName), 0o600, &options)
	if err != nil {
		return err
	}
	all := consensus.Write{Label: stored.Label, Snapshot: &stored.Snapshot, From: stored.Snapshot.Index + 1, Entries: stored.Entries}
	file, err := os.Stat(s.name(newName))
	if err == nil {
		err = db.Update(initialize)
	}
	if err == nil {
		err = db.Update(func(tx *bbolt.Tx) error { return write(tx, head{}, all) })
	}
	if err == nil {
		err = os.Rename(s.name(newName), s.name(FileName))
	}
	if err != nil {
		return errors.Join(err, db.Close(), os.Remove(s.name(newName)))
	}
	if s.db != nil {
		_ = s.db.Close() // it may well fail, and nothing depends on that file now
	}
	s.db, s.file, s.head = db, file, head{}.after(all)
	return s.dir.Sync()
}

// renew copies the records of the open file to a new one.
func (s *Store) renew() error {
	if _, err := os.Lstat(s.name(FileName)); err == nil && !isAt(s.name(FileName), s.file) {
		return fmt.Errorf("another file was put in the place of %s while this root ran: move it away", s.name(FileName))
	}
	if err := s.lock(); err != nil {
		return err
	}
	stored, err := readAll(s.db)
	if err != nil {
		return err
	}
	return s.rewrite(stored)
}

// WasDamaged reports whether a file that was set aside, at this start or an
// earlier one, is still there.
func (s *Store) WasDamaged() bool {
	_, err := os.Stat(s.name(DamagedName))
	return err == nil
}

// Write stores w and syncs it. After an error it may be given the same w again.
func (s *Store) Write(w consensus.Write) error {
	if s.spoilt {
		if err := s.renew(); err != nil {
			return err
		}
		s.spoilt = false
	}
	err := s.db.Update(func(tx *bbolt.Tx) error { return write(tx, s.head, w) })
	if refusal, ok := errors.AsType[*fs.PathError](err); ok {
		refusal.Path = s.name(FileName) // bbolt knows it by its first name
		return err
	}
	if err == nil && !isAt(s.name(FileName), s.file) {
		err = fmt.Errorf("%s was deleted or moved while this root ran, so it will be written again", s.name(FileName))
	}
	// A write that the system refuses, as on a full disk, spoils nothing. But after a failed sync the disk
	// may hold another meta page than bbolt sees, and bbolt would reuse the pages that that one leads to.
	if s.spoilt = err != nil; !s.spoilt {
		s.head = s.head.after(w)
	}
	return err
}

// Close closes the file and unlocks the directory.
func (s *Store) Close() (err error) {
	if s.db != nil {
		err = s.db.Close()
	}
	if s.dir != nil {
		err = errors.Join(err, s.dir.Close())
	}
	return err
}
