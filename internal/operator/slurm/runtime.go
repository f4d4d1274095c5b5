package slurm

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/operator/api"
)

// longestRun is the most that the roots take.
const longestRun = 366 * 24 * time.Hour

// ranIfSuspended returns for how long a job has run, if it is suspended or ever was. It takes squeue's fields, and a time
// before they were printed. Other jobs are left out, since their notices date them better than Slurm's whole seconds do.
func ranIfSuspended(state, start, end, used string, asked time.Time) (time.Duration, bool) {
	ran, ok := parseUsed(used)
	started, err := strconv.ParseInt(start, 10, 64)
	if !ok || err != nil || ran > longestRun || slices.Contains(waitingStates, state) {
		return 0, false
	}
	until := asked.Unix()
	if slices.Contains(endedStates, state) {
		until, _ = strconv.ParseInt(end, 10, 64) // a job that is being requeued has none, and so is left out
	}
	return max(ran, time.Millisecond), state == "SUSPENDED" || until-started > int64(ran.Seconds())
}

// age returns the time since a start that squeue has printed, or 0.
func age(start string, now time.Time) time.Duration {
	started, err := strconv.ParseInt(start, 10, 64)
	if since := now.Sub(time.Unix(started, 0)); err == nil && since > 0 && since <= longestRun {
		return since
	}
	return 0
}

// requeuedAt returns when a job that waits left its nodes, if the roots have it running. Slurm clears the times of a job
// that it requeues, but dates its submission anew. A submission from before the run says nothing of its end.
func requeuedAt(running *api.Job, submitted string) (time.Time, bool) {
	seconds, err := strconv.ParseInt(submitted, 10, 64)
	at := time.Unix(seconds, 0)
	return at, err == nil && running != nil && at.After(running.Started)
}

func endedAt(id string, end, now time.Time) api.EndedJob {
	return api.EndedJob{ID: id, AgoMS: min(max(now.Sub(end), 0), 24*time.Hour).Milliseconds()}
}

// parseUsed reads [[days-]hours:]minutes:seconds.
func parseUsed(text string) (used time.Duration, ok bool) {
	units := []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second}
	parts := strings.Split(strings.Replace(text, "-", ":", 1), ":")
	if len(parts) < 2 || len(parts) > len(units) {
		return 0, false
	}
	for i, unit := range units[len(units)-len(parts):] {
		count, err := strconv.ParseUint(parts[i], 10, 16)
		if err != nil {
			return 0, false
		}
		used += time.Duration(count) * unit
	}
	return used, true
}
