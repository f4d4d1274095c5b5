package joblog

import (
	"errors"
	"math"

	"wattlease/internal/root/boltfile"
)

// hasFormat1 reports whether the head reads as that of format 1. One of a later format does not, as it ends with a checksum.
func (a *archive) hasFormat1() bool {
	_, err := (&archive{db: a.db, plain: true}).head()
	return err == nil
}

// upgrade replaces a file of format 1 with a copy that has checksums. Until the copy is whole, the old file stays as it is.
func (f *file) upgrade() error {
	old := f.archive
	err := guard(func() error { return createArchive(f.path, lack{}, old.copyTo) })
	switch {
	case errors.Is(err, boltfile.ErrDamaged):
		_ = f.setAside(err) // if it stays, the next use tries again
		return errors.Join(err, f.open())
	case err != nil:
		return err
	}
	f.log.Info("the jobs' records have been copied into a file with checksums")
	f.abandon()
	return f.open()
}

// copyTo sums the records anew. The old totals then stand in for the checksums that the records lacked.
func (a *archive) copyTo(fresh *archive) error {
	for b := (batch{More: true}); b.More; {
		var err error
		if b, err = a.read(b.Next); err != nil {
			return err
		}
		if err := fresh.update(b.putInto); err != nil {
			return err
		}
	}
	for _, by := range groupings {
		before, err := a.usage(by, 0, math.MaxInt32)
		after, otherErr := fresh.usage(by, 0, math.MaxInt32)
		if err := errors.Join(err, otherErr); err != nil {
			return err
		}
		if !before.agrees(&after.Totals) {
			return damaged("the records do not add up to their totals")
		}
	}
	book, err := a.book()
	if err == nil {
		_, err = fresh.save(nil, book.pieces())
	}
	return err
}

// agrees compares the names too, unless the order of the jobs has decided which of them there was room for.
func (t *Totals) agrees(other *Totals) bool {
	if t.Others != (Sums{}) || other.Others != (Sums{}) {
		return t.sum() == other.sum()
	}
	for name, sums := range t.Names {
		if sums != other.Names[name] {
			return false
		}
	}
	return t.sum() == other.sum()
}
