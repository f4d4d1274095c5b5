package joblog

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"wattlease/internal/root/feedlog"
)

// The file also has a copy of the meter's readings, in the table meta. As with the limits' proofs, the log has them too.

const minutePrefix, quarterPrefix = "feed minute", "feed quarter" // before every pageKey

func readingKey(prefix string, from int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), uint64(max(from, 0)))
}

func (c *change) copyReadings(log *feedlog.Log) {
	minutes, quarters := log.KeptSince()
	c.copySeries(minutePrefix, &log.Minutes, minutes)
	c.copySeries(quarterPrefix, &log.Quarters, quarters)
}

// copySeries goes back until it finds a closed span that the file has, and drops what the log has dropped.
func (c *change) copySeries(prefix string, series *feedlog.Series, since int64) {
	for p := range series.Backward {
		key := readingKey(prefix, p.Body.From)
		var old feedlog.Parts
		c.meta.get(key, &old)
		if fuller := feedlog.Fuller(old, p); fuller != old {
			c.meta.put(key, encode(fuller))
		} else if p.Body != series.Open {
			break
		}
	}
	for end := readingKey(prefix, since); c.meta.err == nil; {
		oldest, _ := c.meta.Bucket.Cursor().Seek([]byte(prefix))
		if oldest == nil || bytes.Compare(oldest, end) >= 0 {
			return
		}
		c.meta.delete(oldest)
	}
}

func (c *contents) storedReadings() feedlog.Copy {
	return feedlog.Copy{Minutes: storedUnder[feedlog.Parts](c, minutePrefix), Quarters: storedUnder[feedlog.Parts](c, quarterPrefix)}
}

// Readings returns what the other roots' files, and this one's, have of the meter's readings.
func (k *Keeper) Readings() (all []feedlog.Copy, _ error) {
	k.withFollower(func(f *follower) { all = slices.Collect(maps.Values(f.heardReadings)) })
	err := k.view(func(c *contents) { all = append(all, c.storedReadings()) })
	return all, err
}
