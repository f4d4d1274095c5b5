package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"wattlease/internal/verify/lab/swap"
	"wattlease/internal/verify/record"
)

// unlifted is the end of a fault that is still on.
const unlifted = math.MaxInt64

// history is the lab's own part of the record: its requests and its faults.
type history struct {
	mu        sync.Mutex
	requests  []*record.Request
	faults    []*record.Fault
	settledUS int64 // when a request last made progress
}

// note edits the history. Across machines a lab may lose power at any moment, so
// there every edit is written out before the lab acts on it.
func (r *run) note(edit func(*history)) {
	h := &r.history
	h.mu.Lock()
	defer h.mu.Unlock()
	edit(h)
	if r.Span != nil {
		r.check(h.save(r.record))
	}
}

// close returns the end of the run: the planned one, unless a request was settled
// later. A record that ended first would hold an answer but not its ledger line.
func (h *history) close(plannedUS int64) (endUS int64) {
	endUS = max(plannedUS, h.settledUS)
	h.faults = slices.DeleteFunc(h.faults, func(f *record.Fault) bool { return f.FromUS > endUS })
	for _, f := range h.faults {
		f.ToUS = min(f.ToUS, endUS)
	}
	return endUS
}

func (h *history) save(dir string) error {
	return errors.Join(
		replaceLines(filepath.Join(dir, record.RequestsFile), h.requests),
		replaceLines(filepath.Join(dir, record.FaultsFile), h.faults))
}

// replaceLines swaps in a new file of JSON lines.
func replaceLines[T any](path string, lines []T) error {
	var data bytes.Buffer
	for _, line := range lines {
		if err := json.NewEncoder(&data).Encode(line); err != nil {
			return err
		}
	}
	return swap.File(path, data.Bytes())
}
