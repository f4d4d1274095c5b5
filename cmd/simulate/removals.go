package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type removalsCommand struct {
	Only     *regexp.Regexp `help:"Remove only the rules whose names match." placeholder:"REGEXP"`
	Seeds    uint64         `help:"The most seeds to run without each rule." default:"20000"`
	Together bool           `help:"Remove all of those rules at once, to see whether they stand in for each other."`
	Hostile  bool           `help:"Also make the sharing policy arbitrary, and check only safety."`
}

// enoughFailures gives a fair idea of how often seeds notice a removal.
const enoughFailures = "10"

var (
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	failedSeed = regexp.MustCompile(`(?m)^seed \d+: (\w+) broke`)
	seedCount  = regexp.MustCompile(`(\d+ of \d+) seeds failed`)
)

func (c *removalsCommand) Run() error {
	dir, err := os.MkdirTemp("", "removals")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fmt.Println("| rule removed | seeds that fail | what they break | scripts that fail |\n|---|---|---|---|")
	chosen := slices.DeleteFunc(slices.Clone(rules), func(r rule) bool { return c.Only != nil && !c.Only.MatchString(r.name) })
	if c.Together {
		return c.try(fmt.Sprint(len(chosen), " at once"), chosen, dir)
	}
	if err := c.try("(none)", nil, dir); err != nil {
		return err
	}
	for _, r := range chosen {
		if err := c.try(r.name, []rule{r}, dir); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

// try builds the simulator with some edits, and prints a row of the table.
func (c *removalsCommand) try(name string, edits []rule, dir string) error {
	args := []string{"seeds", "--count", strconv.FormatUint(c.Seeds, 10), "--failures", enoughFailures}
	if c.Hostile {
		edits, args = append(edits, hostilePolicy...), append(args, "--ignore", "reuse,floor_drops")
	}
	edited, err := overlay(edits, dir)
	if err != nil {
		return err
	}
	simulate := filepath.Join(dir, "simulate")
	if out, err := exec.Command("go", "build", "-overlay", edited, "-o", simulate, "./cmd/simulate").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	// These commands are expected to fail; what they print says how.
	seeds, _ := exec.Command(simulate, args...).CombinedOutput()
	if !seedCount.Match(seeds) {
		return fmt.Errorf("the seeds did not finish: %.2000s", seeds)
	}
	scripts := "not run" // every script demands fair shares
	if !c.Hostile {
		out, _ := exec.Command("go", "test", "-overlay", edited, "-vet=off", "-skip", "TestSeeds|Audit", "./internal/verify/sim").CombinedOutput()
		scripts = found(failedTest, out)
	}
	fmt.Printf("| %s | %s | %s | %s |\n", name, found(seedCount, seeds), found(failedSeed, seeds), scripts)
	return nil
}

// found lists the different texts that a pattern's group matches, or the first few.
func found(pattern *regexp.Regexp, output []byte) string {
	const shown = 3
	var texts []string
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		texts = append(texts, string(match[1]))
	}
	slices.Sort(texts)
	if texts = slices.Compact(texts); len(texts) > shown {
		texts = append(texts[:shown-1], fmt.Sprint(len(texts)-shown+1, " more"))
	}
	return cmp.Or(strings.Join(texts, ", "), "none")
}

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
			return nil, fmt.Errorf("%s has %q %d times, not once: update cmd/simulate/rules.go", r.file, r.old, n)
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
