package joblog

import (
	"time"

	"wattlease/internal/root/boltfile"
)

const (
	// A file of up to this size is verified before every use.
	smallFile = 8 << 20

	// After a larger one has been verified, it is trusted for this many times as long as that took.
	// Otherwise a copy or a backup would read the whole file for each of its batches.
	trustPerWork = 4
)

// watch keeps bbolt from a page that was damaged after the file was opened. Such a page could hide records, or take all memory.
type watch struct {
	pages        *boltfile.Watch // nil while the file is being made
	trustedUntil time.Time
	latest       head // as last written, so that it can be had without a use of the file
}

// beginWatch checks every entry, and from then on only that no page changes.
func (a *archive) beginWatch() (err error) {
	if a.pages, err = boltfile.NewWatch(a.file); err != nil {
		return err
	}
	return a.view(func(c *contents) {
		c.verify()
		a.latest = c.head
	})
}

func (a *archive) followWrite() error {
	if a.pages == nil {
		return nil
	}
	if err := a.pages.Follow(); err != nil {
		return err
	}
	return a.view(func(c *contents) { a.latest = c.head })
}

func (a *archive) verifyPages() error {
	began := time.Now()
	if began.Before(a.trustedUntil) {
		return nil
	}
	if err := a.pages.Verify(); err != nil {
		return err
	}
	info, err := a.file.Stat()
	if err == nil && info.Size() > smallFile {
		a.trustedUntil = time.Now().Add(trustPerWork * time.Since(began))
	}
	return err
}

// head returns the archive's, whose maps and slices must not be changed.
func (f *file) head() (head, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.archive == nil || f.archive.plain {
		if err := f.attempt(f.upgradeIfPlain); err != nil {
			return head{}, err
		}
	}
	return f.archive.latest, nil
}
