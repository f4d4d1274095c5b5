package slurm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
)

// Priorities maps partitions to their jobs' priority. Any other partition's is normal.
type Priorities map[string]power.Priority

// LoadPriorities reads partitions.yaml in a cluster's directory. Without that file every job is normal.
func LoadPriorities(dir string) (Priorities, error) {
	path := filepath.Join(dir, "partitions.yaml")
	data, err := text.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Priorities{}, nil
	}
	if err != nil {
		return nil, err
	}
	var documents []map[string]string // none, if the file holds only comments
	if err := yaml.Load(data, &documents, yaml.WithAllDocuments()); err != nil {
		line, cause := text.ExplainYAML(err, data)
		return nil, fmt.Errorf("%s: line %d: %s; write one line for each partition, such as `urgent: high`", path, line, cause)
	}
	priorities := Priorities{}
	for _, document := range documents {
		for partitions, name := range document {
			if err := priorities.add(partitions, name); err != nil {
				return nil, fmt.Errorf("%s: partition %q: %w", path, partitions, err)
			}
		}
	}
	return priorities, nil
}

// add takes a list of partitions, as Slurm's own options do.
func (p Priorities) add(partitions, name string) error {
	priority, err := power.ParsePriority(name)
	if err != nil {
		return err
	}
	for partition := range strings.FieldsSeq(strings.ReplaceAll(partitions, ",", " ")) {
		if earlier, named := p[partition]; named && earlier != priority {
			return fmt.Errorf("%s is both %v and %v", partition, earlier, priority)
		}
		p[partition] = priority
	}
	return nil
}

// Check warns of the names that are no partition of Slurm's, since the jobs that they were meant for stay normal.
func (p Priorities) Check(ctx context.Context) (warnings []string) {
	if len(p) == 0 {
		return nil
	}
	listing, err := run(ctx, "sinfo", "--all", "--local", "--noheader", "--format=%R")
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("the names in partitions.yaml are not checked: %v", err))
	}
	known := strings.Fields(listing)
	for _, name := range slices.Sorted(maps.Keys(p)) {
		switch {
		case strings.Contains(name, "*"):
			warnings = append(warnings, fmt.Sprintf("partitions.yaml names %q, which matches no job: there are no patterns, and sinfo's * only marks the default partition", name))
		case err == nil && !slices.Contains(known, name):
			warnings = append(warnings, fmt.Sprintf("partitions.yaml names %q, which is not among the partitions that `sinfo --all` lists", name))
		}
	}
	return warnings
}
