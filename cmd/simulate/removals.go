package main

import (
	"cmp"
	"errors"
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
	Only     *regexp.Regexp `help:"Remove only the rules whose names or files match." placeholder:"REGEXP"`
	Seeds    uint64         `help:"The most seeds to run without each rule. With 0, only tests are run, and a removal that fails none is an error." default:"20000"`
	Together bool           `help:"Remove all of those rules at once, to see whether they stand in for each other."`
	Hostile  bool           `help:"Also make the sharing policy arbitrary, and check only safety."`
}

const (
	// enoughFailures gives a fair idea of how often seeds notice a removal.
	enoughFailures = "10"

	simPackage = "./internal/verify/sim"
	none       = "none"
)

var (
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)|^(panic): `)
	failedSeed = regexp.MustCompile(`(?m)^seed \d+: (\w+) broke`)
	seedCount  = regexp.MustCompile(`(\d+ of \d+) seeds failed`)
)

func (c *removalsCommand) Run() error {
	if c.Hostile && c.Seeds == 0 {
		return errors.New("--hostile needs seeds, since every test demands fair shares")
	}
	dir, err := os.MkdirTemp("", "removals")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	chosen := slices.DeleteFunc(slices.Clone(rules), func(r rule) bool {
		return c.Only != nil && !c.Only.MatchString(r.name) && !c.Only.MatchString(r.file)
	})
	if len(chosen) == 0 {
		return errors.New("no rule matches --only")
	}
	fmt.Println("| rule removed | seeds that fail | what they break | tests that fail |\n|---|---|---|---|")
	failed, err := c.try("(none)", nil, testedPackages(chosen), dir)
	if err != nil {
		return err
	} else if failed {
		return errors.New("tests fail with every rule in place, so a removal would prove nothing")
	}
	if c.Together {
		_, err := c.try(fmt.Sprint(len(chosen), " at once"), chosen, testedPackages(chosen), dir)
		return err
	}
	return c.tryEach(chosen, dir)
}

// tryEach goes on after an edit that does not build, so that one run shows all that is amiss.
func (c *removalsCommand) tryEach(chosen []rule, dir string) error {
	var problems []error
	for _, r := range chosen {
		failed, err := c.try(r.name, []rule{r}, testedPackages([]rule{r}), dir)
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", r.name, err))
		} else if !failed && c.Seeds == 0 {
			problems = append(problems, fmt.Errorf("no test fails without: %s", r.name))
		}
	}
	return errors.Join(problems...)
}

// testedPackages returns the packages that the rules are in, those around them, which drive the lease kernels, and then the simulator.
func testedPackages(edits []rule) (packages []string) {
	for _, r := range edits {
		for dir := filepath.Dir(r.file); dir != "."; dir = filepath.Dir(dir) {
			if tests, _ := filepath.Glob("internal/" + dir + "/*_test.go"); len(tests) > 0 { // the pattern is well formed
				packages = append(packages, "./internal/"+dir)
			}
		}
	}
	slices.Sort(packages)
	return append(slices.Compact(packages), simPackage)
}

// try runs seeds and tests with some edits, prints a row of the table, and reports
// whether a test failed.
func (c *removalsCommand) try(name string, edits []rule, packages []string, dir string) (failed bool, err error) {
	if c.Hostile {
		edits, packages = slices.Concat(edits, hostilePolicy), nil
	}
	edited, err := overlay(edits, dir)
	if err != nil {
		return false, err
	}
	seeds, err := c.runSeeds(edited, dir)
	if err != nil {
		return false, err
	}
	tests, err := c.runTests(edited, packages)
	if err != nil {
		return false, err
	}
	fmt.Printf("| %s | %s | %s |\n", name, seeds, tests)
	return packages != nil && tests != none, nil
}

// runSeeds returns the table's two columns on seeds.
func (c *removalsCommand) runSeeds(edited, dir string) (string, error) {
	if c.Seeds == 0 {
		return "not run | ", nil
	}
	simulate := filepath.Join(dir, "simulate")
	if out, err := exec.Command("go", "build", "-overlay", edited, "-o", simulate, "./cmd/simulate").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	args := []string{"seeds", "--count", strconv.FormatUint(c.Seeds, 10), "--failures", enoughFailures}
	if c.Hostile {
		args = append(args, "--ignore", "reuse,floor_drops")
	}
	out, _ := exec.Command(simulate, args...).CombinedOutput() // it is expected to fail; what it prints says how
	if !seedCount.Match(out) {
		return "", fmt.Errorf("the seeds did not finish: %.2000s", out)
	}
	return found(seedCount, out) + " | " + found(failedSeed, out), nil
}

// runTests returns the table's column on tests. It stops at the first package that fails.
func (c *removalsCommand) runTests(edited string, packages []string) (string, error) {
	if packages == nil {
		return "not run", nil
	}
	for _, name := range packages {
		out, err := exec.Command("go", "test", "-overlay", edited, "-vet=off", "-failfast="+strconv.FormatBool(c.Seeds == 0), name).CombinedOutput()
		if failedTest.Match(out) {
			return found(failedTest, out), nil
		} else if err != nil { // an edit that does not compile must not pass for one that was noticed
			return "", fmt.Errorf("%w: %.2000s", err, out)
		}
	}
	return none, nil
}

// found lists the different texts that a pattern's groups match, or the first few.
func found(pattern *regexp.Regexp, output []byte) string {
	const shown = 3
	var texts []string
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		texts = append(texts, string(slices.Concat(match[1:]...)))
	}
	slices.Sort(texts)
	texts = slices.Compact(texts)
	if len(texts) > shown {
		texts = append(texts[:shown-1], fmt.Sprint(len(texts)-shown+1, " more"))
	}
	return cmp.Or(strings.Join(texts, ", "), none)
}
