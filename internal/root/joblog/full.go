package joblog

import (
	"cmp"
	"time"

	"wattlease/internal/root/billing"
)

// One day's records may take all the room. Its later jobs then go only into its totals, where no correction can reach them, and
// no other root can copy them. So every answer about that day names the time as one with no records.

// fullDay is the last that has had no room for a record.
type fullDay struct {
	Day   Day
	Epoch uint64 // of the first such record
}

func (c *change) isFull(day Day) bool {
	return day == c.Full.Day && c.Full != fullDay{} || c.Bytes > c.maxBytes && day == c.oldestDay()
}

func (c *change) refuse(r billing.Record) {
	if day := dayOf(&r); day != c.Full.Day {
		c.Full = fullDay{day, epochOf(r.Number)}
	}
	c.refused = append(c.refused, r)
	c.noteUnlisted(dayOf(&r), r.Ended)
}

// noteUnlisted says that a day lacks the records of some runs that ended from a date on.
func (c *change) noteUnlisted(day Day, from int64) {
	for _, by := range groupings {
		totals := c.editTotals(totalsKey{by, day})
		totals.Unlisted = min(from, cmp.Or(totals.Unlisted, from))
	}
}

// copyUnlisted takes in another archive's full day.
func (c *change) copyUnlisted(periods []Period) {
	for _, p := range periods {
		if day := DayOf(time.UnixMilli(p.Until - 1)); day > c.Sealed {
			c.noteUnlisted(day, p.From)
			c.Full.Day = max(c.Full.Day, day)
		}
	}
}

// countRefused adds the first records that the log has brought. After a recovery, one may repeat a record that was counted before.
func (c *change) countRefused() {
	for _, r := range c.refused {
		if r.Corrects == 0 && r.Number > c.Last && epochOf(r.Number) == c.Full.Epoch {
			count(&r, 1, c.editTotals)
		}
	}
}

func (t *Totals) unlisted(day Day) []Period {
	if t.Unlisted == 0 {
		return nil
	}
	return []Period{{t.Unlisted, max((day + 1).Time().UnixMilli(), t.Unlisted+1)}}
}

// unlisted returns the time of the full day that has no records, unless the day has only totals by now.
func (c *contents) unlisted() []Period {
	var totals storedTotals
	if c.Full.Day > c.Sealed {
		c.totals.get(totalsKey{ByAccount, c.Full.Day}.bytes(), &totals)
	}
	return totals.unlisted(c.Full.Day)
}

// Shortfalls says where a bound has lately left bills incomplete. It never waits for the disk.
func (k *Keeper) Shortfalls() (full Day, book billing.Shortfall) {
	k.withFollower(func(f *follower) { book = f.shortfall })
	return Day(k.file.full.Load()), book
}
