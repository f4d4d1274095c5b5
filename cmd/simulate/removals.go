package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

type removalsCommand struct {
	Only     *regexp.Regexp `help:"Remove only the rules whose names or files match." placeholder:"REGEXP"`
	Remember bool           `help:"Write down which test caught each removal, so that the next run tries it first."`
	Seeds    uint64         `help:"Play up to this many seeds without each rule, in place of the tests."`
	Together bool           `help:"With --seeds: remove all of those rules at once, to see whether they stand in for each other."`
	Hostile  bool           `help:"With --seeds: also make the sharing policy arbitrary, and check only safety."`
}

// enoughFailures gives a fair idea of how often seeds notice a removal.
const enoughFailures = "10"

var (
	failedSeed = regexp.MustCompile(`(?m)^seed \d+: (\w+) broke`)
	seedCount  = regexp.MustCompile(`(\d+ of \d+) seeds failed`)
)

func (c *removalsCommand) Run() error {
	if (c.Hostile || c.Together) && c.Seeds == 0 {
		return errors.New("--hostile and --together need --seeds")
	}
	chosen := slices.DeleteFunc(slices.Clone(rules), func(r rule) bool {
		return c.Only != nil && !c.Only.MatchString(r.name) && !c.Only.MatchString(r.file)
	})
	if len(chosen) == 0 {
		return errors.New("no rule matches --only")
	}
	if c.Seeds > 0 {
		return c.playEach(chosen)
	}
	return c.testEach(chosen)
}

// testEach goes on after a removal that no test catches, so that one run shows all that is amiss.
func (c *removalsCommand) testEach(chosen []rule) error {
	catchers, err := readCatchers(catchersFile)
	if err != nil {
		return err
	}
	caught, problems := make([]tests, len(chosen)), make([]error, len(chosen))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range chosen {
		workers.Go(func() error {
			if caught[i], problems[i] = catch(r, catchers[r.name]); problems[i] != nil {
				problems[i] = fmt.Errorf("%s: %w", r.name, problems[i])
			}
			fmt.Printf("%s\t%s\t%s\n", r.name, caught[i].dir, cmp.Or(caught[i].pattern, "NOT CAUGHT"))
			return nil
		})
	}
	_ = workers.Wait() // they report through problems
	uncaught := errors.Join(problems...)
	if err := demandPassing(caught); err != nil {
		return errors.Join(uncaught, err)
	}
	for i, r := range chosen {
		catchers[r.name] = caught[i]
	}
	if c.Remember {
		return errors.Join(uncaught, writeCatchers(catchers))
	}
	return uncaught
}

// playEach prints how often seeds notice each removal. Its first row has every rule in place.
func (c *removalsCommand) playEach(chosen []rule) error {
	fmt.Println("| rule removed | seeds that fail | what they break |\n|---|---|---|")
	if err := c.play("(none)", nil); err != nil {
		return err
	}
	if c.Together {
		return c.play(fmt.Sprint(len(chosen), " at once"), chosen)
	}
	for _, r := range chosen {
		if err := c.play(r.name, []rule{r}); err != nil {
			return fmt.Errorf("%s: %w", r.name, err)
		}
	}
	return nil
}

// play runs seeds with some edits, and prints a row of the table.
func (c *removalsCommand) play(name string, edits []rule) error {
	args := []string{"seeds", "--count", strconv.FormatUint(c.Seeds, 10), "--failures", enoughFailures}
	if c.Hostile {
		edits, args = slices.Concat(edits, hostilePolicy), append(args, "--ignore", "reuse,floor_drops")
	}
	dir, err := os.MkdirTemp("", "removal")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	edited, err := overlay(edits, dir)
	if err != nil {
		return err
	}
	run := []string{"run", "-overlay", edited, "./cmd/simulate"}
	out, _ := exec.Command("go", append(run, args...)...).CombinedOutput() // it is expected to fail; what it prints says how
	if !seedCount.Match(out) {
		return fmt.Errorf("the seeds did not finish: %.2000s", out)
	}
	fmt.Printf("| %s | %s | %s |\n", name, found(seedCount, out), found(failedSeed, out))
	return nil
}

// found lists the different texts that a pattern's group matches.
func found(pattern *regexp.Regexp, output []byte) string {
	var texts []string
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		texts = append(texts, string(match[1]))
	}
	slices.Sort(texts)
	return cmp.Or(strings.Join(slices.Compact(texts), ", "), "none")
}
