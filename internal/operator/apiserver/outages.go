package apiserver

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

// A new leader tells the history for how long no root led. It may have been down itself, so it goes by every root that answers.
// One of those was in the last leader's majority. They say how long ago they knew a leader, so their clocks need not agree.
const (
	leaderlessPath = "/roots/leaderless"
	leaderlessWait = time.Second

	// ledFile is in the data directory. It is empty, and its time is when this root last knew a leader, or 1970 if it never has.
	ledFile = "led"
)

// led is when this root has known a leader. A time is zero if it never has.
type led struct {
	mu           sync.Mutex
	term         uint64
	last, before time.Time // in that term, and in those before it
}

func (l *led) note(term uint64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term != l.term {
		l.term, l.before = term, l.last
	}
	l.last = now
}

// ago returns how long ago it last knew the leader of a term before this one, or 0 if it never has.
func (l *led) ago(term uint64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.last
	if l.term >= term {
		last = l.before
	}
	if last.IsZero() {
		return 0
	}
	return max(time.Since(last), 1)
}

// followLeaders reads the file, and then keeps it until the root stops.
func (s *server) followLeaders() {
	path := filepath.Join(s.root.DataDir(), ledFile)
	if file, err := os.Stat(path); err != nil {
		_, _ = os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, time.Unix(0, 0)) // the other roots have theirs
	} else if file.ModTime().Unix() > 0 {
		s.led.note(0, file.ModTime())
	}
	whileLed := func(do func(term uint64)) {
		for clock.Sleep(s.root.Context(), samplePeriod) {
			if status := s.root.Replicas(); status.Leading || canForward(status) {
				do(status.Term)
			}
		}
	}
	go whileLed(func(term uint64) { s.led.note(term, time.Now()) })
	go whileLed(func(uint64) { _ = os.Chtimes(path, time.Time{}, time.Now()) }) // apart, since a disk may stall
}

// outage returns the shortest of some results of ago, or 0 if that has cost the nodes no lease.
func outage(gaps ...time.Duration) time.Duration {
	if gaps = slices.DeleteFunc(gaps, func(gap time.Duration) bool { return gap == 0 }); len(gaps) > 0 && slices.Min(gaps) > lease.Stretch(lease.RootTerm) {
		return slices.Min(gaps)
	}
	return 0
}

// outageBefore asks the other roots, unless this one lately knew a leader itself.
func (s *server) outageBefore(ctx context.Context, term uint64) time.Duration {
	own := s.led.ago(term)
	if own != 0 && outage(own) == 0 {
		return 0
	}
	gaps := slices.Repeat([]time.Duration{own}, len(s.root.Cluster().Roots))
	ctx, cancel := context.WithTimeout(ctx, leaderlessWait)
	defer cancel()
	var asked sync.WaitGroup
	for i := range gaps {
		asked.Go(func() {
			answer, _ := s.fetchFromRoot(ctx, i+1, fmt.Sprintf("%s?term=%d", leaderlessPath, term)) // it may be down, or of an older version
			if gap, err := strconv.ParseInt(string(answer), 10, 64); err == nil {
				gaps[i] = time.Duration(gap)
			}
		})
	}
	asked.Wait()
	return outage(gaps...)
}
