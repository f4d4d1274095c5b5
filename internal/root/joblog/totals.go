package joblog

import (
	"cmp"
	"encoding/binary"
	"time"

	"wattlease/internal/root/billing"
)

// Day counts days in UTC from 1970.
type Day uint32

const dayMillis = 24 * 60 * 60 * 1000

// DayOf returns the day that has a time.
func DayOf(t time.Time) Day { return Day(max(t.UnixMilli(), 0) / dayMillis) }

// Time returns the day's start.
func (d Day) Time() time.Time { return time.UnixMilli(int64(d) * dayMillis).UTC() }

func dayOf(r *billing.Record) Day { return cmp.Or(Day(r.Booked), DayOf(time.UnixMilli(r.Ended))) }

// Grouping says by which of their owners' names jobs are summed.
type Grouping byte

// The groupings. Their values are stored on disk.
const (
	ByAccount   Grouping = 'a'
	ByUser      Grouping = 'u'
	ByPartition Grouping = 'p'
)

var groupings = []Grouping{ByAccount, ByUser, ByPartition}

// namesOf returns a record's name in each of the groupings.
func namesOf(r *billing.Record) [3]string {
	return [...]string{r.Owner.Account, r.Owner.User, r.Owner.Partition}
}

// maxNames is how many a day keeps apart in each grouping.
const maxNames = 3000

// Totals sums the jobs that ended on some days.
type Totals struct {
	Names  map[string]billing.Sums
	Others billing.Sums // of the names that there was no room for

	// These count the runs that were not their jobs' first under a name. Format 3 did not tell those apart.
	Repeats      map[string]int64 `cbor:",omitempty"`
	OtherRepeats int64            `cbor:",omitempty"`

	// These are the node-milliseconds that nothing witnessed. The sums have them in Gap, and not in Had.
	Unwitnessed      map[string]int64 `cbor:",omitempty"`
	OtherUnwitnessed int64            `cbor:",omitempty"`

	Guessed int64 `cbor:",omitempty"` // how many of the jobs have a guessed end, and so may belong to another day

	Unlisted int64 `cbor:",omitempty"` // the earliest end of a run whose record found no room, or 0
}

func (t *Totals) add(name string, sums billing.Sums, repeats, unwitnessed, sign int64, room int) {
	named, known := t.Names[name]
	if !known && len(t.Names) >= room {
		t.Others.Add(sums, sign)
		t.OtherRepeats += sign * repeats
		t.OtherUnwitnessed += sign * unwitnessed
		return
	}
	named.Add(sums, sign)
	t.Names[name] = named // even at zero, or a name under Others might come to be subtracted from itself
	addTo(&t.Repeats, name, sign*repeats)
	addTo(&t.Unwitnessed, name, sign*unwitnessed)
}

// addTo makes the map only once there is something to add.
func addTo(counts *map[string]int64, name string, more int64) {
	if more == 0 {
		return
	}
	if *counts == nil {
		*counts = map[string]int64{}
	}
	(*counts)[name] += more
}

func (t *Totals) sum() billing.Sums {
	sum := t.Others
	for _, sums := range t.Names {
		sum.Add(sums, 1)
	}
	return sum
}

// better reports whether t should replace another root's totals of the same day. They differ if a root sealed the day while it lacked records.
func (t *Totals) better(other *Totals) bool {
	a, b := t.sum(), other.sum()
	return cmp.Or(
		cmp.Compare(a.Runs-t.Guessed, b.Runs-other.Guessed),
		cmp.Compare(min(a.Runs, 1), min(b.Runs, 1)), // guesses are better than nothing
		cmp.Compare(other.Guessed, t.Guessed),
		cmp.Compare(a.Had-a.Gap, b.Had-b.Gap),
	) > 0
}

type totalsKey struct {
	By  Grouping
	Day Day
}

func (k totalsKey) bytes() []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(k.By)}, uint32(k.Day))
}

func parseTotalsKey(key []byte) totalsKey {
	if len(key) != len(totalsKey{}.bytes()) {
		return totalsKey{}
	}
	return totalsKey{Grouping(key[0]), Day(binary.BigEndian.Uint32(key[1:]))}
}

type storedTotals struct {
	Place uint64 // in the feed, once the day is sealed
	Totals
}

func (c *change) editTotals(key totalsKey) *storedTotals {
	if c.edited[key] == nil {
		c.edited[key] = &storedTotals{Totals: Totals{Names: map[string]billing.Sums{}}}
		c.totals.get(key.bytes(), c.edited[key])
	}
	return c.edited[key]
}

func (c *change) writeTotals() {
	for key, stored := range c.edited {
		c.totals.put(key.bytes(), encode(stored))
	}
	clear(c.edited)
}

// count adds a record to its day's totals, or with a sign of -1 takes it out.
func count(r *billing.Record, sign int64, totalsOf func(totalsKey) *storedTotals) {
	sums := r.Sums
	sums.Had -= r.Unwitnessed.Within
	for i, name := range namesOf(r) {
		var repeats int64
		if r.Repeat && r.NewNames&(1<<i) == 0 {
			repeats = sums.Runs
		}
		stored := totalsOf(totalsKey{groupings[i], dayOf(r)})
		stored.add(name, sums, repeats, r.Unwitnessed.Total(), sign, maxNames)
		if r.EndGuessed {
			stored.Guessed += sign
		}
	}
}

// days returns those that have totals written, in order.
func (c *contents) days() (days []Day) {
	cursor := c.totals.Bucket.Cursor()
	for key, _ := cursor.Seek(totalsKey{By: ByAccount}.bytes()); parseTotalsKey(key).By == ByAccount; key, _ = cursor.Next() {
		days = append(days, parseTotalsKey(key).Day)
	}
	return days
}

// publishTotals gives them a new place in the feed.
func (c *change) publishTotals(key totalsKey) {
	stored := c.editTotals(key)
	c.feed.delete(placeKey(stored.Place))
	stored.Place = c.publish('t', key.bytes(), 0)
}

// putTotals takes in a day that another root has sealed.
func (c *change) putTotals(key totalsKey, totals Totals) {
	c.writeTotals()
	c.seal(key.Day)
	if stored := c.editTotals(key); totals.better(&stored.Totals) {
		stored.Totals = totals
		c.publishTotals(key)
	}
}

func (c *change) dropTotals(days []Day) {
	for _, day := range days {
		for _, by := range groupings {
			key := totalsKey{by, day}
			c.feed.delete(placeKey(c.editTotals(key).Place))
			c.totals.delete(key.bytes())
			delete(c.edited, key)
		}
	}
}

// maxRows is how many names one answer keeps apart.
const maxRows = 20_000

// Usage is the totals of a span of days.
type Usage struct {
	Totals
	Oldest Day      // that the archive has; 0 if it has none
	Lost   []Period // those that overlap the days
}

func (c *contents) usage(by Grouping, first, last Day) Usage {
	c.fail(c.totals.Verify())
	c.fail(c.Lacks.check())
	oldest, _ := c.totals.Bucket.Cursor().First()
	usage := Usage{
		Totals: Totals{Names: map[string]billing.Sums{}}, Oldest: parseTotalsKey(oldest).Day,
		Lost: overlap(c.Lacks.Periods, []Period{{first.Time().UnixMilli(), (last + 1).Time().UnixMilli()}}),
	}
	day := storedTotals{Totals: Totals{Names: map[string]billing.Sums{}}}
	for key, value := range c.totals.from(totalsKey{by, first}.bytes()) {
		if found := parseTotalsKey(key); found.By != by || found.Day > last {
			break
		}
		clear(day.Names)
		day.Totals = Totals{Names: day.Names}
		c.totals.read(key, value, &day)
		usage.Others.Add(day.Others, 1)
		usage.Lost = append(usage.Lost, day.unlisted(parseTotalsKey(key).Day)...)
		for name, sums := range day.Names {
			usage.add(name, sums, day.Repeats[name], day.Unwitnessed[name], 1, maxRows)
		}
		usage.OtherRepeats += day.OtherRepeats
		usage.OtherUnwitnessed += day.OtherUnwitnessed
	}
	return usage
}
