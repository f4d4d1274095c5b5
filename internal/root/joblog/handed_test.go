package joblog

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestARestartedRootGetsTheTalliesThatNoNodeRepeats(t *testing.T) {
	whole, restarted := newDesk(), newDesk()
	tag := whole.tag()
	nextRun := counted(tag, "n1", 11_000, 21_000, 2000)
	nextRun.ID++
	whole.tellAt(11_000, counted(tag, "n1", 1000, 11_000, 2000), counted(tag, "n2", 1000, 11_000, 2000)) // and n2 falls silent
	whole.tellAt(21_000, nextRun)
	restarted.tellAt(21_000, nextRun)

	keeperOf := func(d *desk) *Keeper {
		k, _ := newKeeper(t)
		k.book, k.Now = d.Book, func() time.Time { return time.UnixMilli(d.now) }
		return k
	}
	k, other := keeperOf(restarted), keeperOf(whole)
	k.book = NewBook() // it has yet to replay its log
	k.InTouch(false)
	must(0, k.Copy(2, other.Feed))
	k.book = restarted.Book
	k.InTouch(true)
	must(0, k.Copy(2, other.Feed))
	if got, want := restarted.record().Sums, (Sums{Jobs: 1, Had: 40_000, Gap: 10_000, Joules: 60_000}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if stays := restarted.Stays(21_000); len(stays) != 1 || stays[0].Node != "n2" || stays[0].Stay != (wire.Stay{Job: tag, From: 1000, Known: 21_000}) {
		t.Errorf("it asks %+v, and not just the silent node", stays)
	}
}
