package cluster

import (
	"regexp"
	"time"
)

// freshFor is how long after `init` the cluster file's cap is taken for today's.
const freshFor = 24 * time.Hour

// The date is a comment, because programs of 0.5.0 read the same file and refuse a key that they do not know.
const writtenPrefix = "Written by init at "

var writtenLine = regexp.MustCompile(`(?m)^# ` + writtenPrefix + `(\S+)`)

// readWritten returns zero if the file has no date that can be read.
func readWritten(file []byte) (written time.Time) {
	if match := writtenLine.FindSubmatch(file); match != nil {
		written, _ = time.Parse(time.RFC3339, string(match[1]))
	}
	return written
}

func (c *Config) writtenComment() string {
	return writtenPrefix + c.Written.Format(time.RFC3339)
}

// IsFresh reports whether `init` wrote the file within a day of now. A cluster may have
// come and gone since an older file was written, and its cap may have been lowered.
func (c *Config) IsFresh(now time.Time) bool { return now.Sub(c.Written).Abs() <= freshFor }
