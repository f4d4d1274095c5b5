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
	Only  *regexp.Regexp `help:"Remove only the rules whose names match." placeholder:"REGEXP"`
	Seeds uint64         `help:"The most seeds to run without each rule." default:"20000"`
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
	for _, r := range rules {
		if c.Only == nil || c.Only.MatchString(r.name) {
			if err := c.try(r, dir); err != nil {
				return fmt.Errorf("%s: %w", r.name, err)
			}
		}
	}
	return nil
}

// try builds the simulator without a rule, and prints the rule's row of the table.
func (c *removalsCommand) try(r rule, dir string) error {
	overlay, err := r.overlay(dir)
	if err != nil {
		return err
	}
	simulate := filepath.Join(dir, "simulate")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", simulate, "./cmd/simulate").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	// Both commands are expected to fail; what they print says how.
	scripts, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-skip", "TestSeeds|Audit", "./internal/sim").CombinedOutput()
	seeds, _ := exec.Command(simulate, "seeds", "--count", strconv.FormatUint(c.Seeds, 10), "--failures", enoughFailures).CombinedOutput()
	if !seedCount.Match(seeds) {
		return fmt.Errorf("the seeds did not finish: %.2000s", seeds)
	}
	fmt.Printf("| %s | %s | %s | %s |\n", r.name, found(seedCount, seeds), found(failedSeed, seeds), found(failedTest, scripts))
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

func (r rule) path(repository string) string { return filepath.Join(repository, "internal", r.file) }

// remove returns the rule's file without the rule.
func (r rule) remove(repository string) (string, error) {
	source, err := os.ReadFile(r.path(repository))
	if err != nil {
		return "", fmt.Errorf("%w; run this at the top of the repository", err)
	}
	if n := strings.Count(string(source), r.old); n != 1 {
		return "", fmt.Errorf("%s has %q %d times, not once: update cmd/simulate/rules.go", r.file, r.old, n)
	}
	return strings.Replace(string(source), r.old, r.new, 1), nil
}

// overlay writes the files that make `go build -overlay` leave the rule out.
func (r rule) overlay(dir string) (path string, err error) {
	source, err := r.remove(".")
	if err != nil {
		return "", err
	}
	edited, path := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(edited, []byte(source), 0o600); err != nil {
		return "", err
	}
	index, err := json.Marshal(map[string]any{"Replace": map[string]string{r.path("."): edited}})
	if err != nil {
		return "", err
	}
	return path, os.WriteFile(path, index, 0o600)
}
