package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/record"
)

func (r *run) unrecordedFile() string { return filepath.Join(r.scratch, "unrecorded") }

func (r *run) rearrangedFile() string { return filepath.Join(r.scratch, "rearranged") }

func isMarked(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

func (r *run) visitorsFile(root int) string {
	return filepath.Join(r.scratch, fmt.Sprintf("visitors-%d.jsonl", root))
}

// readVisitors returns the changes that people have made while they looked on, by revision.
func (r *run) readVisitors() (map[uint64]*record.Request, error) {
	first := map[uint64]*record.Request{}
	for root := 1; root <= r.layout.Roots; root++ {
		seen, err := record.ReadLog[*record.Request](r.visitorsFile(root))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, line := range seen {
			if other := first[*line.Revision]; other == nil || line.SentUS < other.SentUS {
				first[*line.Revision] = line
			}
		}
	}
	return first, nil
}

// followVisitors notes when each of their changes is enforced, until ctx ends.
func (r *run) followVisitors(ctx context.Context) {
	followed := map[uint64]bool{}
	for sleepUntil(ctx, fault.True.Now().Add(100*time.Millisecond)) {
		lines, _ := r.readVisitors() // a line that is half written is read the next time
		for revision, line := range lines {
			if followed[revision] {
				continue
			}
			followed[revision] = true
			r.tasks.Go(func() {
				if _, done := r.awaitDone(ctx, line.Do, revision); done {
					r.visitsDone.Store(revision, nowMicros())
				}
			})
		}
	}
}

// addVisitors puts their changes into the history. The auditor would take them for changes that nobody asked for.
func (r *run) addVisitors() error {
	if err := record.Trim(r.scratch); err != nil {
		return err
	}
	lines, err := r.readVisitors()
	endUS := r.zero.Add(r.Scenario.Duration).Microseconds()
	for _, revision := range slices.Sorted(maps.Keys(lines)) {
		line := lines[revision]
		if doneUS, done := r.visitsDone.Load(revision); done && doneUS.(int64) <= endUS {
			line.DoneUS = new(doneUS.(int64))
		}
		if line.SentUS <= endUS {
			r.history.requests = append(r.history.requests, line)
		}
	}
	return err
}
