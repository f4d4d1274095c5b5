// Package part holds what one machine's lab records of a run that spans several,
// and merges such parts into an ordinary record.
//
// A part covers one life of one lab, from its start to its end or its death. It is
// a record on that machine's own clock, with a few more files.
package part

import (
	"io/fs"
	"path/filepath"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/skew"
	"wattlease/internal/verify/record"
)

// The files that a part adds to a record. Each holds JSON lines.
const (
	InfoFile  = "part.json"
	PulseFile = "pulse.jsonl"
)

// Beat is how often a lab shows that it lives, and probes the reference's clock.
const Beat = 100 * time.Millisecond

// Info says whose part this is. It is written just before the processes start.
type Info struct {
	Run     [8]byte // the same in all parts of a run
	Life    uint64
	Machine int // index into Layout.Machines; the last one keeps the reference clock
	Layout  layout.Layout
	Start   time.Time // time zero, as wall clocks had it when the run was started
	Boot    string    // names the machine's clock, which a reboot replaces
	Seals   bool      // its lab writes a LinesFile if it reaches the end

	Zero, Began clock.Time
}

// Pulse is one line of PulseFile.
type Pulse struct {
	At     clock.Time   `json:"at"`               // the lab was running
	Sample *skew.Sample `json:"sample,omitempty"` // the reference answered it
	Heard  uint64       `json:"heard,omitempty"`  // it is the reference, and this life probed it
}

// Find returns the parts in or under dir, by their directories.
func Find(dir string) (map[string]Info, error) {
	parts := map[string]Info{}
	return parts, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != InfoFile {
			return err
		}
		infos, err := record.ReadLog[Info](path)
		for _, info := range infos {
			parts[filepath.Dir(path)] = info
		}
		return err
	})
}
