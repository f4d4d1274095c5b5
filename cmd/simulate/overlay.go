package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// edit returns the files that some edits change, by path, as they are afterwards.
func edit(repository string, edits []rule) (map[string]string, error) {
	sources := map[string]string{}
	for _, r := range edits {
		path := filepath.Join(repository, "internal", r.file)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("%w; run this at the top of the repository", err)
			}
			sources[path] = string(source)
		}
		if n := strings.Count(sources[path], r.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: update its rule in cmd/simulate", r.file, r.old, n)
		}
		sources[path] = strings.Replace(sources[path], r.old, r.new, 1)
	}
	return sources, nil
}

// overlay writes the files that make `go build -overlay` apply edits.
func overlay(edits []rule, dir string) (path string, err error) {
	sources, err := edit(".", edits)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for original, source := range sources {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[original], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o600)
}
