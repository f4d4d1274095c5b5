// Package originals keeps the limits that a node's parts had before any guard wrote them, and gives them back.
package originals

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"wattlease/internal/base/durable"
	"wattlease/internal/node/parts"
)

// saved is the file's content, by the parts' names.
type saved map[string]parts.Registers

// load returns nothing if there is no file.
func load(path string) (saved, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved{}, nil
	} else if err != nil {
		return nil, err
	}
	var all saved
	if err := json.Unmarshal(text, &all); err != nil || all == nil {
		return nil, fmt.Errorf("the original limits in %s are damaged; copy the file from a node like this one, or remove it and reboot", path)
	}
	return all, nil
}

// Save adds the limits of the parts that the file does not have yet, and returns once they are on the disk.
// It replaces none, since what a part holds now may be a floor that an earlier guard left.
func Save(path string, found []parts.Part) error {
	all, err := load(path)
	if err != nil {
		return err
	}
	known := len(all)
	for _, p := range found {
		if d := p.Describe(); !d.Fixed() && all[d.Name] == nil {
			if all[d.Name], err = p.Save(); err != nil {
				return fmt.Errorf("reading the original limit of %s: %w", d.Name, err)
			}
		}
	}
	if len(all) == known {
		return nil
	}
	return all.store(path)
}

func (all saved) store(path string) error {
	text, _ := json.MarshalIndent(all, "", "  ")              // It holds only names and numbers.
	return durable.WriteFile(path, append(text, '\n'), 0o644) // Some firmware keeps a limit through a power cut.
}

// Names returns the parts that some guard has capped, and that have not been restored.
func Names(path string) ([]string, error) {
	all, err := load(path)
	return slices.Sorted(maps.Keys(all)), err
}

// Release restores one part, and then takes it out of the file.
func Release(path string, found []parts.Found, name string) error {
	all, err := load(path)
	if err != nil {
		return err
	}
	if err := restore(found, name, all[name]); err != nil {
		return err
	}
	delete(all, name)
	return all.store(path)
}

// Restore writes the saved limits, and returns the parts on which they read back. Only if that is all of them does it remove the file.
func Restore(path string, found []parts.Found) (restored []string, failure error) {
	all, err := load(path)
	if len(all) == 0 {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if err := restore(found, name, all[name]); err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s was not restored: %w", name, err))
		} else {
			restored = append(restored, name)
		}
	}
	if failure != nil {
		return restored, failure
	}
	return restored, os.Remove(path)
}

func restore(found []parts.Found, name string, original parts.Registers) error {
	i := slices.IndexFunc(found, func(f parts.Found) bool { return f.Describe().Name == name })
	if i < 0 {
		return errors.New("it was not found; load its driver")
	}
	if err := found[i].Restore(original); err != nil {
		return err
	}
	got, err := found[i].Save()
	if err == nil && !maps.Equal(got, original) {
		return fmt.Errorf("%v was written, and %v reads back", original, got)
	}
	return err
}
