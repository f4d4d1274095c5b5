package joblog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"wattlease/internal/root/drawlog"
)

// The pages of the machine's draw are kept for as long as the jobs' totals. They lie in the table meta, which files of every format have.

// maxPages goes by count, and not by a clock, so a wrong one deletes nothing.
const maxPages = totalDays * 24

func pageKey(from int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{'p'}, uint64(max(from, 0)))
}

// putPage keeps the fuller of two pages with one name. There are two if a backup was restored that had the page while it was open.
func (c *change) putPage(p drawlog.Page) {
	key := pageKey(p.From)
	var old *drawlog.Page
	if c.meta.get(key, &old); old != nil && old.Sum().Millis >= p.Sum().Millis {
		return
	}
	if old == nil && c.Pages == maxPages {
		oldest, value := c.meta.Bucket.Cursor().Seek(pageKey(0))
		c.meta.read(oldest, value, &old)
	}
	if old == nil {
		c.Pages++
	} else {
		c.meta.delete(pageKey(old.From))
		c.feed.delete(placeKey(old.Number))
	}
	c.publish('p', key, p.Number)
	c.meta.put(key, encode(p))
}

var openPageKey = []byte("open") // before every pageKey

// copyOpenPage keeps the page of the present hour, which a restore would lose with the log's end. The copy joins the others in the next epoch.
func (c *change) copyOpenPage(open drawlog.Page, newEpoch bool) {
	var kept drawlog.Page
	if c.meta.get(openPageKey, &kept) > 0 && newEpoch && epochOf(kept.Number) != epochOf(c.Last) {
		c.putPage(kept)
	}
	replayed := open.From == kept.From && open.Sum().Millis < kept.Sum().Millis
	if len(open.Minutes) > 0 && !replayed {
		// Its log may never number it. All roots agree on this number, and it is above any that the epoch gives out.
		open.Number = epochOf(c.Last)<<32 | 1<<31 | uint64(uint32(open.From))
		c.meta.put(openPageKey, encode(open))
	}
}

// SumDraw adds the archive's pages and the log's to some steps, and returns the date of the oldest sample, or 0. Call AwaitWhole first.
func (k *Keeper) SumDraw(steps *drawlog.Steps, ofLog []drawlog.Page) (oldest int64, _ error) {
	err := k.view(func(c *contents) {
		cursor, end := c.meta.Bucket.Cursor(), pageKey(steps.Edges[len(steps.Edges)-1])
		if key, _ := cursor.Seek(pageKey(0)); len(key) == len(end) {
			oldest = int64(binary.BigEndian.Uint64(key[1:]))
		}
		var page drawlog.Page
		for key, value := cursor.Seek(pageKey(steps.Edges[0] - drawlog.PageLength)); key != nil && bytes.Compare(key, end) < 0; key, value = cursor.Next() {
			c.meta.read(key, value, &page)
			steps.Add(&page)
			ofLog = slices.DeleteFunc(ofLog, func(p drawlog.Page) bool { return p.From == page.From })
		}
	})
	for _, page := range ofLog {
		if steps.Add(&page); oldest == 0 {
			oldest = page.From
		}
	}
	return oldest, err
}
