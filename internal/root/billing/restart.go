package billing

import (
	"maps"
	"slices"
)

// AllRuns returns the runs in the order in which they were added, even if the book's lists of them are half changed.
func (b *Book) AllRuns() []*Run { return sortedOnce(slices.Collect(maps.Values(b.bySerial))) }

// Restart forgets every run. No time before the present is charged again.
func (b *Book) Restart() {
	*b = Book{Head: b.Head, room: b.room, saved: b.saved, forgotten: append(b.forgotten, b.AllRuns()...)}
	b.KnownSince, b.ForgottenUntil, b.Forgotten = b.Now, b.Now, b.LastRecord
}
