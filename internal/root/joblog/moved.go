package joblog

import (
	"bytes"
	"time"

	"wattlease/internal/root/billing"
)

// A record is filed under the day of its end, and a search lists it by its first end. This file finds the few for which those days differ.

const movedPrefix = "moved"

func movedKey(k billing.Key) []byte { return append([]byte(movedPrefix), jobKey(k)...) }

func hasMoved(r *billing.Record) bool {
	return DayOf(time.UnixMilli(r.FirstEnd())) != DayOf(time.UnixMilli(r.Ended))
}

// moved returns the records whose ends have been corrected into another day.
func (c *contents) moved() (records []billing.Record) {
	for key := range c.meta.from([]byte(movedPrefix)) {
		job, found := bytes.CutPrefix(key, []byte(movedPrefix))
		if !found {
			break
		}
		var stored storedRecord
		c.jobs.get(job, &stored)
		records = append(records, stored.asSaved())
	}
	return records
}
