package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// waits keeps how long the agents' threads waited for a CPU, so that a gap in a bill can be traced to the host. It excuses nothing.
type waits struct {
	mu    sync.Mutex
	pids  map[*machine]int
	worst map[*machine][]step // for each quarter of a second, the longest wait of one thread, in nanoseconds
}

func (w *waits) follow(m *machine, pid int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pids == nil {
		w.pids, w.worst = map[*machine]int{}, map[*machine][]step{}
		go w.run()
	}
	w.pids[m] = pid
}

func (w *waits) run() {
	for before := map[string]int64{}; ; sleep(0.25) {
		w.mu.Lock()
		for m, pid := range w.pids {
			files, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/schedstat"))
			var worst int64
			for _, file := range files {
				var ran, waited int64
				text, _ := os.ReadFile(file)
				scan(string(text), &ran, &waited)
				worst, before[file] = max(worst, waited-before[file]), waited
			}
			w.worst[m] = append(w.worst[m], step{now(), worst})
		}
		w.mu.Unlock()
	}
}

// checkGap takes a gap of a run between two times, and the seconds that the manual's causes explain.
// It leaves the rest unjudged if the checker itself was stalled for as long, and reports whether it is a finding.
func (o *ops) checkGap(key, id string, from, to int64, gap, explained float64) (broken bool) {
	stalled := secs(o.watch.stalled(from, to))
	if gap > explained && gap <= explained+stalled {
		o.cannotJudge(key, "job %s (t=%.2f to %.2f) has a gap of %.2f s, and the checker was stalled during %.2f s of it", id, o.at(from), o.at(to), gap, stalled)
	}
	return gap > explained+stalled
}

// waited describes the waits of over 100 ms that an agent had between two times.
func (w *waits) waited(m *machine, from, to int64) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sum int64
	for _, s := range w.worst[m] {
		if from < s.at && s.at < to+sec && s.watts > 100*ms {
			sum += s.watts
		}
	}
	return fmt.Sprintf("%s waited %.2f s for a CPU", m.name, secs(sum))
}
