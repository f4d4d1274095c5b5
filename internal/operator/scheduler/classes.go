package scheduler

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
)

// Classes maps the names of partitions, QOSs or priority classes to what their jobs get.
type Classes map[string]Class

// Class is what a job gets.
type Class struct {
	Priority power.Priority
	power.JobRange
}

// parseClass reads `high`, or `{priority: high, min: 2.8kW, max: 3kW, lockstep: true}`.
func parseClass(value any) (c Class, err error) {
	fields, isMap := value.(map[string]any)
	if !isMap {
		fields = map[string]any{"priority": value}
	}
	targets := map[string]encoding.TextUnmarshaler{"priority": &c.Priority, "min": &c.Min, "max": &c.Max}
	for key, field := range fields {
		switch said, isBool := field.(bool); {
		case key == "lockstep" && isBool:
			c.Lockstep = said
		case key == "lockstep":
			return c, errors.New("lockstep must be true or false")
		case field == nil && targets[key] != nil:
			return c, fmt.Errorf("its %s is missing after the colon", key)
		case targets[key] == nil:
			return c, fmt.Errorf("%.40q is not priority, min, max or lockstep", key)
		default:
			err = cmp.Or(err, targets[key].UnmarshalText(fmt.Append(nil, field)))
		}
	}
	return c, cmp.Or(err, c.Check())
}

func (c Class) String() string {
	if c.JobRange == (power.JobRange{}) {
		return c.Priority.String()
	}
	return fmt.Sprintf("%v with %v", c.Priority, c.JobRange)
}

// LoadClasses reads an operator's file, in which each name is that of a noun. A missing file names nothing.
func LoadClasses(path, noun string) (Classes, error) {
	data, err := text.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Classes{}, checkSpelling(path)
	}
	if err != nil {
		return nil, err
	}
	var documents []map[string]any // none, if the file holds only comments
	if err := yaml.Load(data, &documents, yaml.WithAllDocuments()); err != nil {
		line, cause := text.ExplainYAML(err, data)
		return nil, fmt.Errorf("%s: line %d: %s; write one line for each %s, such as `urgent: high`", path, line, cause, noun)
	}
	c := Classes{}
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
func (c Classes) add(names string, value any) error {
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
