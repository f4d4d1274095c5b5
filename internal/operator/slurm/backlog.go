package slurm

import (
	"context"
	"strconv"
	"strings"
	"time"
)

const (
	// sdiagDeadline is short, since runs can be dated without its answer.
	sdiagDeadline = 3 * time.Second

	// longestLag is how many seconds dating may be behind before a reconciliation warns.
	longestLag = 120

	unknownBacklog = -1
)

// readBacklog returns how many messages slurmctld has yet to pass on to slurmdbd, or unknownBacklog.
func readBacklog(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, sdiagDeadline)
	defer cancel()
	var size string
	err := command{args: []string{"sdiag"}}.read(ctx, func(line string) error {
		if rest, found := strings.CutPrefix(line, "DBD Agent queue size:"); found {
			size = strings.TrimSpace(rest)
			return errEnough
		}
		return nil
	})
	waiting, unreadable := strconv.Atoi(size)
	if err != nil || unreadable != nil {
		return unknownBacklog
	}
	return waiting
}

// wholeUntil returns the last second between from and now up to which the database is known to lack nothing.
// slurmctld works through a backlog in order, so that is the newest end. Starts come by another way, and may overtake the rest.
func wholeUntil(ctx context.Context, backlog int, from, now int64) (int64, error) {
	if backlog == 0 {
		return now, nil
	}
	newest := from
	for until := now; until > newest; until -= longestPeriod {
		records, err := readRecords(ctx, bookmark{from: max(until-longestPeriod, from)}, until)
		if err != nil {
			return 0, err
		}
		for _, r := range records {
			newest = max(newest, r.end)
		}
	}
	return min(newest, now), nil
}
