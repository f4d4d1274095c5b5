package slurm

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// startDelay is within how many seconds slurmctld tells a database that is up of the jobs that have started. It sends them every 5 s.
	startDelay = 15

	// firstLookBack is how many seconds are read if there is no bookmark.
	firstLookBack = 300

	// longestLookBack bounds the seconds that are read after an outage.
	longestLookBack = 7 * 24 * 3600

	// mostSuspended keeps a bookmark within the length that the roots take.
	mostSuspended = 5000
)

// bookmark says how far Slurm's accounting has been read. The roots keep it, so that either controller can go on from there.
//
// A reading may lack starts, and just after an outage it may lack any since that began. So its time is read again until
// a reading comes startDelay later. The dates are Unix seconds.
type bookmark struct {
	from      int64       // where the next reading begins
	asked     int64       // when the earliest reading was made whose time is still to be read again
	suspended []recordKey // the jobs that were suspended at the last reading
}

// after returns the bookmark that follows a reading, which was made at asked and has got as far as until.
func (b bookmark) after(asked, until int64, records []record) bookmark {
	next := bookmark{from: b.from, asked: b.asked}
	if asked >= b.asked+startDelay {
		next = bookmark{from: min(until, b.asked), asked: asked}
	}
	for _, r := range records {
		if r.suspended {
			next.suspended = append(next.suspended, r.key)
		}
	}
	return next
}

func (b bookmark) String() string {
	var text strings.Builder
	fmt.Fprint(&text, b.from, "-", b.asked)
	for _, key := range b.suspended[:min(len(b.suspended), mostSuspended)] {
		fmt.Fprintf(&text, " %s@%d", key.number, key.submitted)
	}
	return text.String()
}

// parseBookmark begins afresh if the text is empty, another program's, or from a clock that was ahead.
func parseBookmark(text string, now int64) bookmark {
	words := strings.Split(text, " ")
	var b bookmark
	if _, err := fmt.Sscanf(words[0], "%d-%d", &b.from, &b.asked); err != nil || b.from > b.asked || b.asked > now+startDelay {
		return bookmark{from: now - firstLookBack, asked: now}
	}
	b.from, b.asked = max(b.from, now-longestLookBack), max(b.asked, now-longestLookBack)
	for _, word := range words[1:] {
		number, date, _ := strings.Cut(word, "@")
		if submitted, err := strconv.ParseInt(date, 10, 64); err == nil && number != "" && onlyDigits(number) {
			b.suspended = append(b.suspended, recordKey{number, submitted})
		}
	}
	return b
}
