package slurm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// Priorities gives a job the priority of its QOS, or else of its partition, or else normal.
type Priorities struct{ partitions, qos classes }

// classes maps the names of partitions, or of QOSs, to priorities.
type classes map[string]power.Priority

const (
	partitionsFile = "partitions.yaml"
	qosFile        = "qos.yaml"
)

// LoadPriorities reads both files in a cluster's directory. One that is missing, or has a mistake, names nothing.
func LoadPriorities(dir string) (Priorities, error) {
	partitions, partitionsErr := loadClasses(filepath.Join(dir, partitionsFile), "partition")
	qos, qosErr := loadClasses(filepath.Join(dir, qosFile), "QOS")
	return Priorities{partitions, qos}, errors.Join(partitionsErr, qosErr)
}

func (p Priorities) of(owner api.JobOwner) power.Priority {
	if priority, named := p.qos[owner.QOS]; named {
		return priority
	}
	return p.partitions[owner.Partition]
}

func loadClasses(path, noun string) (classes, error) {
	data, err := text.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return classes{}, checkSpelling(path)
	}
	if err != nil {
		return nil, err
	}
	var documents []map[string]string // none, if the file holds only comments
	if err := yaml.Load(data, &documents, yaml.WithAllDocuments()); err != nil {
		line, cause := text.ExplainYAML(err, data)
		return nil, fmt.Errorf("%s: line %d: %s; write one line for each %s, such as `urgent: high`", path, line, cause, noun)
	}
	c := classes{}
	for _, document := range documents {
		for names, priority := range document {
			if err := c.add(names, priority); err != nil {
				return nil, fmt.Errorf("%s: %s %q: %w", path, noun, names, err)
			}
		}
	}
	return c, nil
}

// checkSpelling refuses a file that was meant to be the missing one at path, since its jobs would all stay normal with no sign.
func checkSpelling(path string) error {
	dir, name := filepath.Split(path)
	entries, _ := os.ReadDir(dir) // what cannot be listed has no such file
	for _, entry := range entries {
		if strings.Replace(strings.ToLower(entry.Name()), ".yml", ".yaml", 1) == name {
			return fmt.Errorf("%s is not read; rename it to %s", filepath.Join(dir, entry.Name()), name)
		}
	}
	return nil
}

// add takes a list of names, as Slurm's own options do.
func (c classes) add(names, priorityName string) error {
	priority, err := power.ParsePriority(priorityName)
	if err != nil {
		return err
	}
	for name := range strings.FieldsSeq(strings.ReplaceAll(names, ",", " ")) {
		if earlier, named := c[name]; named && earlier != priority {
			return fmt.Errorf("%s is both %v and %v", name, earlier, priority)
		}
		c[name] = priority
	}
	return nil
}

// Check warns of the names that Slurm does not know, since the jobs that they were meant for miss their priority.
func (p Priorities) Check(ctx context.Context) []string {
	var ofQOSs []string
	var asking sync.WaitGroup
	asking.Go(func() {
		ofQOSs = p.qos.check(ctx, qosFile, "sacctmgr", "--noheader", "--parsable2", "show", "qos", "format=name")
	})
	ofPartitions := p.partitions.check(ctx, partitionsFile, "sinfo", "--all", "--local", "--noheader", "--format=%R")
	asking.Wait()
	return append(ofPartitions, ofQOSs...)
}

func (c classes) check(ctx context.Context, file string, args ...string) (warnings []string) {
	if len(c) == 0 {
		return nil
	}
	var known []string
	err := command{args: args}.read(ctx, func(line string) error {
		known = append(known, strings.Fields(line)...)
		return nil
	})
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("the names in %s are not checked: %v", file, err))
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		switch {
		case strings.Contains(name, "*"):
			warnings = append(warnings, fmt.Sprintf("%s names %q, which matches no job: there are no patterns, and sinfo's * only marks the default partition", file, name))
		case err == nil && !slices.Contains(known, name):
			warnings = append(warnings, fmt.Sprintf("%s names %q, which `%s` does not list", file, name, args[0]))
		}
	}
	return warnings
}
