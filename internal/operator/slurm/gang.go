package slurm

import (
	"context"
	"strconv"
	"strings"
	"time"
)

const (
	// shortestTurn is the least SchedulerTimeSlice that Slurm takes.
	shortestTurn = 5 * time.Second

	// turnDeadline is short, since the listing ages meanwhile.
	turnDeadline = time.Second
)

// askTurn returns for how long each job of a gang runs at a time, or 0 if there are no gangs.
// If Slurm does not say, it returns the shortest, which may leave a gap in a bill but never another job's energy.
func askTurn(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, turnDeadline)
	defer cancel()
	config, err := readConfig(ctx, "PreemptMode", "SchedulerTimeSlice")
	if err == nil && !strings.Contains(config["PreemptMode"], "GANG") {
		return 0
	}
	seconds, _ := strconv.ParseUint(strings.TrimSuffix(config["SchedulerTimeSlice"], " sec"), 10, 16) // too large a number gives the largest
	return max(time.Duration(seconds)*time.Second, shortestTurn)
}
