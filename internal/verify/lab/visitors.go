package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// ErrChangedByHand says that the record is complete, but its scenario no longer
// describes the cluster. A promise may then seem broken though it held.
var ErrChangedByHand = errors.New("jobs, nodes, enclaves, circuits, limits, loads or ramps were changed by hand, and the audit knows only those of the scenario, so this run cannot be judged")

func (r *run) unrecordedFile() string { return filepath.Join(r.scratch, "unrecorded") }

func (r *run) changedByHand() bool {
	_, err := os.Stat(r.unrecordedFile())
	return err == nil
}

// neverHeldFile lies among the devices of a lab on one machine until one of them is held.
const neverHeldFile = "never-held"

// NoteHold tells the lab that owns a directory of devices, if one does, that a device is about
// to be held. A hold goes round the agents, which write the record.
func NoteHold(devices string) error { return os.RemoveAll(filepath.Join(devices, neverHeldFile)) }

func (r *run) devicesHeld() bool {
	_, err := os.Stat(filepath.Join(r.devices(), neverHeldFile))
	return r.Span == nil && err != nil
}

func (r *run) visitorsFile(root int) string {
	return filepath.Join(r.scratch, fmt.Sprintf("visitors-%d.jsonl", root))
}

// addVisitors puts into the history the changes that people made while they looked
// on. The auditor would take them for changes that nobody asked for.
func (r *run) addVisitors() error {
	if err := record.Trim(r.scratch); err != nil {
		return err
	}
	for number := range r.layout.Clusters() {
		if err := r.addVisitorsOf(number); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) addVisitorsOf(cluster int) error {
	first := map[uint64]*record.Request{}
	for root, last := r.layout.Members(cluster, layout.Root); root <= last; root++ {
		seen, err := record.ReadLog[*record.Request](r.visitorsFile(root))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, line := range seen {
			if line.Do == scenario.SetCap && cluster != scenario.Top { // a hall's own cap is its limit
				line.Do, line.Cap, line.Limit, line.Circuit = scenario.SetLimit, nil, line.Cap, &r.Scenario.Machine.Halls[cluster-1].Name
			}
			if other := first[*line.Revision]; other == nil || line.SentUS < other.SentUS {
				first[*line.Revision] = line
			}
		}
	}
	for _, revision := range slices.Sorted(maps.Keys(first)) {
		if line := first[revision]; line.SentUS <= r.zero.Add(r.Scenario.Duration).Microseconds() {
			r.history.requests = append(r.history.requests, line)
		}
	}
	return nil
}
