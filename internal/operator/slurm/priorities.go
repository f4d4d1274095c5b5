package slurm

import (
	"cmp"
	"context"
	"encoding"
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

// Priorities gives a job the priority and the range of its QOS, or else of its partition, or else normal and none.
// It is in lockstep if either says so, since that describes the job and is no privilege.
type Priorities struct{ partitions, qos classes }

// classes maps the names of partitions, or of QOSs, to what their jobs get.
type classes map[string]class

type class struct {
	priority power.Priority
	power.JobRange
}

// parseClass reads `high`, or `{priority: high, min: 2.8kW, max: 3kW, lockstep: true}`.
func parseClass(value any) (c class, err error) {
	fields, isMap := value.(map[string]any)
	if !isMap {
		fields = map[string]any{"priority": value}
	}
	targets := map[string]encoding.TextUnmarshaler{"priority": &c.priority, "min": &c.Min, "max": &c.Max}
	for key, field := range fields {
		switch said, isBool := field.(bool); {
		case key == "lockstep" && isBool:
			c.Lockstep = said
		case key == "lockstep":
			return c, errors.New("lockstep must be true or false")
		case targets[key] == nil:
			return c, fmt.Errorf("%.40q is not priority, min, max or lockstep", key)
		default:
			err = cmp.Or(err, targets[key].UnmarshalText(fmt.Append(nil, field)))
		}
	}
	return c, cmp.Or(err, c.Check())
}

func (c class) String() string {
	if c.JobRange == (power.JobRange{}) {
		return c.priority.String()
	}
	return fmt.Sprintf("%v with %v", c.priority, c.JobRange)
}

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

func (p Priorities) of(owner api.JobOwner) class {
	ofPartition := p.partitions[owner.Partition]
	c, named := p.qos[owner.QOS]
	if !named {
		return ofPartition
	}
	c.Lockstep = c.Lockstep || ofPartition.Lockstep
	return c
}

func loadClasses(path, noun string) (classes, error) {
	data, err := text.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return classes{}, checkSpelling(path)
	}
	if err != nil {
		return nil, err
	}
	var documents []map[string]any // none, if the file holds only comments
	if err := yaml.Load(data, &documents, yaml.WithAllDocuments()); err != nil {
		line, cause := text.ExplainYAML(err, data)
		return nil, fmt.Errorf("%s: line %d: %s; write one line for each %s, such as `urgent: high`", path, line, cause, noun)
	}
	c := classes{}
	for _, document := range documents {
		for names, value := range document {
			if err := c.add(names, value); err != nil {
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
func (c classes) add(names string, value any) error {
	given, err := parseClass(value)
	if err != nil {
		return err
	}
	for name := range strings.FieldsSeq(strings.ReplaceAll(names, ",", " ")) {
		if earlier, named := c[name]; named && earlier != given {
			return fmt.Errorf("%s is both %v and %v", name, earlier, given)
		}
		c[name] = given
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
