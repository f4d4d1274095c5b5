// Package store keeps a replica's term, snapshot and log in one bbolt file, and
// its mark in another file.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// options are those of the file that is written. It is never opened for writing
// a second time, so its free list need not be stored.
var options = bbolt.Options{NoFreelistSync: true, NoStatistics: true}

// Store is an open data directory. It is not safe for concurrent use.
type Store struct {
	// Damage is why the file was set aside and the store began empty, if it did.
	Damage error

	dir  *os.File // locked
	db   *bbolt.DB
	head head
}

// Open locks a data directory, which it creates if need be, and returns what it
// holds.
//
// Bbolt checks little of a file, and writing to a damaged one can crash. So Open
// only reads the old file, checks every record, and copies them to a new one.
func Open(dir string) (*Store, consensus.Stored, error) {
	s := new(Store)
	stored, err := s.open(dir)
	if err != nil {
		return nil, stored, errors.Join(fmt.Errorf("data directory %s: %w", dir, err), s.Close())
	}
	return s, stored, nil
}

func (s *Store) open(dir string) (stored consensus.Stored, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return stored, err
	}
	if s.dir, err = os.Open(dir); err != nil {
		return stored, err
	}
	if err := syscall.Flock(int(s.dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return stored, fmt.Errorf("another root is using it, and each needs its own: %w", err)
	}
	stored, err = load(s.path(FileName))
	if errors.Is(err, errDamaged) {
		s.Damage, stored = err, consensus.Stored{}
		err = os.Rename(s.path(FileName), s.path(DamagedName))
	}
	if err != nil {
		return stored, err
	}
	return stored, s.rewrite(stored)
}

func (s *Store) path(name string) string { return filepath.Join(s.dir.Name(), name) }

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
	// A bucket whose name is damaged is nil.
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
	err = db.View(func(tx *bbolt.Tx) error {
		stored, err = read(tx)
		return err
	})
	return stored, err
}

func (s *Store) rewrite(stored consensus.Stored) (err error) {
	if err := os.RemoveAll(s.path(newName)); err != nil {
		return err
	}
	if s.db, err = bbolt.Open(s.path(newName), 0o600, &options); err != nil {
		return err
	}
	if err := s.db.Update(initialize); err != nil {
		return err
	}
	if err := s.Write(consensus.Write{
		Label: stored.Label, Snapshot: &stored.Snapshot, From: stored.Snapshot.Index + 1, Entries: stored.Entries,
	}); err != nil {
		return err
	}
	if err := os.Rename(s.path(newName), s.path(FileName)); err != nil {
		return err
	}
	return s.dir.Sync()
}

// WasDamaged reports whether a file that was set aside, at this start or an
// earlier one, is still there.
func (s *Store) WasDamaged() bool {
	_, err := os.Stat(s.path(DamagedName))
	return err == nil
}

// Write stores w and syncs it. After an error it may be given the same w again.
func (s *Store) Write(w consensus.Write) error {
	err := s.db.Update(func(tx *bbolt.Tx) error { return write(tx, s.head, w) })
	if err == nil {
		s.head = s.head.after(w)
	} else if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = s.path(FileName) // bbolt knows it by its first name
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
