package slurm

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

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
		for partition, name := range document {
			if priorities[partition], err = power.ParsePriority(name); err != nil {
				return nil, fmt.Errorf("%s: partition %q: %w", path, partition, err)
			}
		}
	}
	return priorities, nil
}
