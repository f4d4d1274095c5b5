package slurm

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// overlap is how many seconds are read again each time. slurmctld tells the database of starts only every 5 s.
	overlap = 15

	// firstLookBack is how many seconds are read if there is no bookmark.
	firstLookBack = 300

	// longestLookBack bounds the seconds that are read after an outage.
	longestLookBack = 7 * 24 * 3600

	// mostSuspended keeps a bookmark within the length that the roots take.
	mostSuspended = 5000
)

// bookmark says how far Slurm's accounting has been read. The roots keep it, so that either controller can go on from there.
type bookmark struct {
	until     int64       // Unix seconds
	suspended []recordKey // the jobs that were suspended then
}

func (b bookmark) from() int64 { return b.until - overlap }

func (b bookmark) String() string {
	var text strings.Builder
	fmt.Fprint(&text, b.until)
	for _, key := range b.suspended[:min(len(b.suspended), mostSuspended)] {
		fmt.Fprintf(&text, " %s@%d", key.number, key.submitted)
	}
	return text.String()
}

// parseBookmark begins afresh if the text is empty, another program's, or from a clock that was ahead.
func parseBookmark(text string, now int64) bookmark {
	words := strings.Split(text, " ")
	until, err := strconv.ParseInt(words[0], 10, 64)
	if err != nil || until >= now+overlap {
		return bookmark{until: now - firstLookBack}
	}
	b := bookmark{until: max(until, now-longestLookBack)}
	for _, word := range words[1:] {
		number, date, _ := strings.Cut(word, "@")
		if submitted, err := strconv.ParseInt(date, 10, 64); err == nil && number != "" && onlyDigits(number) {
			b.suspended = append(b.suspended, recordKey{number, submitted})
		}
	}
	return b
}
