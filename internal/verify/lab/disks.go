package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/scenario"
)

func (r *run) disk(root int) string    { return filepath.Join(r.Data, fmt.Sprintf("root-%d", root)) }
func (r *run) oldDisk(root int) string { return r.disk(root) + "-at-zero" }

// copyFirstDisks gives the roots what they are to find on their disks.
func (r *run) copyFirstDisks() error {
	if r.Disks == "" {
		return nil
	}
	return os.CopyFS(r.Data, os.DirFS(r.Disks))
}

// keepOldDisks copies each root's disk, if the scenario will ask for the copy.
// A root is stopped meanwhile, so the copy is what a crash would have left.
func (r *run) keepOldDisks() error {
	if !slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool { return e.Disk == scenario.DiskOld }) {
		return nil
	}
	for n := 1; n <= r.layout.Roots; n++ {
		if p := r.processes[r.layout.Endpoint(layout.Root, n)]; p != nil {
			p.Pause()
			if err := errors.Join(os.CopyFS(r.oldDisk(n), os.DirFS(r.disk(n))), p.Resume()); err != nil {
				return fmt.Errorf("copy the disk of root %d: %w", n, err)
			}
		}
	}
	return nil
}

// swapDisks gives the dead roots in set the disk that they are to come back with.
func (r *run) swapDisks(set layout.Set, disk scenario.Disk) error {
	for n := 1; n <= r.layout.Roots && disk != scenario.DiskKept; n++ {
		if !set.Has(r.layout.Endpoint(layout.Root, n)) {
			continue
		}
		err := os.RemoveAll(r.disk(n))
		if err == nil && disk == scenario.DiskOld {
			err = os.CopyFS(r.disk(n), os.DirFS(r.oldDisk(n)))
		}
		if err != nil {
			return fmt.Errorf("give root %d its %s disk: %w", n, disk, err)
		}
	}
	return nil
}
