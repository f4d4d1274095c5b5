package slurm

import (
	"context"
	"regexp"
	"strconv"
	"time"
)

const (
	// shortestTurn is the least SchedulerTimeSlice that Slurm takes.
	shortestTurn = 5 * time.Second

	// turnDeadline is short, since the listing ages meanwhile.
	turnDeadline = time.Second
)

var (
	gangMode  = regexp.MustCompile(`(?m)^PreemptMode\s*=.*\bGANG\b`)
	timeSlice = regexp.MustCompile(`(?m)^SchedulerTimeSlice\s*=\s*(\d+)`)
)

// askTurn returns for how long each job of a gang runs at a time, or 0 if there are no gangs.
// If Slurm does not say, it returns the shortest, which may leave a gap in a bill but never another job's energy.
func askTurn(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, turnDeadline)
	defer cancel()
	config, err := run(ctx, nil, "scontrol", "show", "config")
	if err != nil {
		return shortestTurn
	}
	return turnIn(config)
}

func turnIn(config string) time.Duration {
	if !gangMode.MatchString(config) {
		return 0
	}
	var seconds uint64
	if slice := timeSlice.FindStringSubmatch(config); slice != nil {
		seconds, _ = strconv.ParseUint(slice[1], 10, 16) // too large a number gives the largest
	}
	return max(time.Duration(seconds)*time.Second, shortestTurn)
}
