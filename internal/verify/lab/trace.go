package lab

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"wattlease/internal/base/trace"
	"wattlease/internal/verify/lab/layout"
)

// traceCues samples where some processes of each role spend their time, while a large job ends or starts.
func (r *run) traceCues() (cues []cue) {
	for _, job := range r.Scenario.Jobs {
		at := job.End
		if strings.HasSuffix(job.ID, "training") {
			at = job.Start
		} else if !strings.HasSuffix(job.ID, "climate") {
			continue
		}
		for after := time.Duration(0); trace.Dir != "" && after < 30*time.Second; after += max(50*time.Millisecond, after/4) {
			if at+after < r.Scenario.Duration {
				cues = append(cues, cue{at: at + after - 10*time.Millisecond, do: func(context.Context) { r.traceTimes() }})
			}
		}
	}
	return cues
}

func (r *run) traceTimes() {
	count := map[layout.Role]int{}
	for e := range r.processes {
		role, _ := r.layout.Role(e)
		count[role]++
	}
	for e, p := range r.processes {
		role, number := r.layout.Role(e)
		if role == layout.Node {
			number = number * 7919 % 100003
		}
		if number%((count[role]+15)/16) != 0 {
			continue
		}
		pid := p.PID()
		threads, _ := procfs.AllThreads(pid)
		var ran, waited uint64
		for _, thread := range threads {
			times, _ := thread.Schedstat()
			ran, waited = ran+times.RunningNanoseconds, waited+times.WaitingNanoseconds
		}
		if proc, err := procfs.NewProc(pid); err == nil {
			stat, _ := proc.Stat()
			trace.Add("times", fmt.Sprint(role), pid, ran/1000, waited/1000, stat.UTime, stat.STime)
		}
	}
}
