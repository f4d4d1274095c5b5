package joblog

import (
	"cmp"
	"encoding/binary"
	"errors"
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

// maxNames is how many a day keeps apart in each grouping.
const maxNames = 3000

// Totals sums the jobs that ended on some days.
type Totals struct {
	Names  map[string]billing.Sums
	Others billing.Sums // of the names that there was no room for

	// These count the runs that were not their jobs' first. Format 3 did not tell those apart.
	Repeats      map[string]int64 `cbor:",omitempty"`
	OtherRepeats int64            `cbor:",omitempty"`

	Guessed int64 `cbor:",omitempty"` // how many of the jobs have a guessed end, and so may belong to another day
}

func (t *Totals) add(name string, sums billing.Sums, sign int64, room int) {
	named, known := t.Names[name]
	if !known && len(t.Names) >= room {
		t.Others.Add(sums, sign)
		return
	}
	named.Add(sums, sign)
	t.Names[name] = named // even at zero, or a name under Others might come to be subtracted from itself
}

// addRepeats comes after add for the same name.
func (t *Totals) addRepeats(name string, repeats int64) {
	switch _, known := t.Names[name]; {
	case !known:
		t.OtherRepeats += repeats
	case t.Repeats == nil:
		t.Repeats = map[string]int64{name: repeats}
	default:
		t.Repeats[name] += repeats
	}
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

func (c *change) editTotals(key totalsKey) (*storedTotals, error) {
	if c.edited[key] != nil {
		return c.edited[key], nil
	}
	stored := &storedTotals{Totals: Totals{Names: map[string]billing.Sums{}}}
	c.edited[key] = stored
	_, err := c.totals.get(key.bytes(), stored)
	return stored, err
}

func (c *change) writeTotals() error {
	for key, stored := range c.edited {
		if err := c.totals.Put(key.bytes(), encode(stored)); err != nil {
			return err
		}
	}
	clear(c.edited)
	return nil
}

// count adds a record to its day's totals, or with a sign of -1 takes it out.
func (c *change) count(r *billing.Record, sign int64) error {
	for by, name := range map[Grouping]string{ByAccount: r.Owner.Account, ByUser: r.Owner.User, ByPartition: r.Owner.Partition} {
		stored, err := c.editTotals(totalsKey{by, dayOf(r)})
		if err != nil {
			return err
		}
		stored.add(name, r.Sums, sign, maxNames)
		if r.Repeat {
			stored.addRepeats(name, sign*r.Sums.Runs)
		}
		if r.EndGuessed {
			stored.Guessed += sign
		}
	}
	return nil
}

// days returns those that have totals written, in order.
func (c *contents) days() (days []Day) {
	cursor := c.totals.Bucket.Cursor()
	for key, _ := cursor.Seek(totalsKey{By: ByAccount}.bytes()); parseTotalsKey(key).By == ByAccount; key, _ = cursor.Next() {
		days = append(days, parseTotalsKey(key).Day)
	}
	return days
}

func (c *change) publishTotals(day Day) error {
	for _, by := range groupings {
		key := totalsKey{by, day}
		stored, err := c.editTotals(key)
		if err != nil {
			return err
		}
		if err := c.republish(key, stored); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) republish(key totalsKey, stored *storedTotals) error {
	old := placeKey(stored.Place)
	place, err := c.publish('t', key.bytes(), 0)
	stored.Place = place
	return errors.Join(err, c.feed.Delete(old))
}

// putTotals takes in a day that another root has sealed.
func (c *change) putTotals(key totalsKey, totals Totals) error {
	if err := errors.Join(c.writeTotals(), c.seal(key.Day)); err != nil {
		return err
	}
	stored, err := c.editTotals(key)
	if err != nil || !totals.better(&stored.Totals) {
		return err
	}
	stored.Totals = totals
	return c.republish(key, stored)
}

func (c *change) dropTotals(days []Day) error {
	for _, day := range days {
		for _, by := range groupings {
			key := totalsKey{by, day}
			stored, err := c.editTotals(key)
			delete(c.edited, key)
			if err := errors.Join(err, c.feed.Delete(placeKey(stored.Place)), c.totals.Delete(key.bytes())); err != nil {
				return err
			}
		}
	}
	return nil
}

// maxRows is how many names one answer keeps apart.
const maxRows = 20_000

// Usage is the totals of a span of days.
type Usage struct {
	Totals
	Oldest Day      // that the archive has; 0 if it has none
	Lost   []Period // those that overlap the days
}

func (a *archive) usage(by Grouping, first, last Day) (Usage, error) {
	usage := Usage{Totals: Totals{Names: map[string]billing.Sums{}}}
	err := a.view(func(c *contents) error {
		if err := errors.Join(c.totals.Verify(), c.Lacks.check()); err != nil {
			return err
		}
		usage.Lost = overlap(c.Lacks.Periods, []Period{{first.Time().UnixMilli(), (last + 1).Time().UnixMilli()}})
		cursor := c.totals.Bucket.Cursor()
		oldest, _ := cursor.First()
		usage.Oldest = parseTotalsKey(oldest).Day
		day := storedTotals{Totals: Totals{Names: map[string]billing.Sums{}}}
		for key, value := cursor.Seek(totalsKey{by, first}.bytes()); parseTotalsKey(key).By == by; key, value = cursor.Next() {
			if parseTotalsKey(key).Day > last {
				break
			}
			clear(day.Names)
			day.Totals = Totals{Names: day.Names}
			if _, err := c.totals.read(key, value, &day); err != nil {
				return err
			}
			usage.Others.Add(day.Others, 1)
			for name, sums := range day.Names {
				usage.add(name, sums, 1, maxRows)
			}
			usage.OtherRepeats += day.OtherRepeats
			for name, repeats := range day.Repeats {
				usage.addRepeats(name, repeats)
			}
		}
		return nil
	})
	return usage, err
}
