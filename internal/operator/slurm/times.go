package slurm

import (
	"strconv"
	"strings"
	"time"
)

// longestRun is the most that the roots take.
const longestRun = 366 * 24 * time.Hour

// parseTime reads Unix seconds. It returns the zero time for a word such as N/A or Unknown.
func parseTime(text string) time.Time {
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return time.Unix(seconds, 0)
}

// parseDuration reads [[days-]hours:]minutes:seconds. It returns -1 for anything else.
func parseDuration(text string) (sum time.Duration) {
	units := []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second}
	parts := strings.Split(strings.Replace(text, "-", ":", 1), ":")
	if len(parts) < 2 || len(parts) > len(units) {
		return -1
	}
	for i, unit := range units[len(units)-len(parts):] {
		count, err := strconv.ParseUint(parts[i], 10, 16)
		if err != nil {
			return -1
		}
		sum += time.Duration(count) * unit
	}
	return sum
}
