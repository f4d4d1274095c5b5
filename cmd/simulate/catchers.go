package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A rule's catcher is a test that fails when the rule is removed. Finding one can take minutes, and running it seconds.

const (
	// catchersFile has a line for each rule: its name, its catcher's package and its catcher, with tabs between.
	catchersFile = "cmd/simulate/catchers.tsv"

	simPackage = "verify/sim"
	// luckyTests play a few seeds, which get other events whenever the protocol changes. What they catch does not count.
	luckyTests = "^Test.*Seeds"
)

var failedTest = regexp.MustCompile(`^--- FAIL: (\w+)`)

// tests are some of a package's tests.
type tests struct {
	dir     string // under internal/
	pattern string // that matches their whole names
}

func readCatchers(path string) (map[string]tests, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; run this at the top of the repository", err)
	}
	catchers := map[string]tests{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if len(fields) != 3 {
			return nil, fmt.Errorf("%s: %q does not have three fields", path, line)
		}
		catchers[fields[0]] = tests{fields[1], fields[2]}
	}
	return catchers, nil
}

func writeCatchers(catchers map[string]tests) error {
	var text []byte
	for _, r := range rules {
		if c := catchers[r.name]; c.dir != "" {
			text = fmt.Appendf(text, "%s\t%s\t%s\n", r.name, c.dir, c.pattern)
		}
	}
	return os.WriteFile(catchersFile, text, 0o600)
}

// suspects returns the tests that may catch a removal, likeliest first: the last catcher, those of the
// rule's package and of the packages around it, which drive the lease kernels, and then the simulator's.
func suspects(r rule, last tests) (list []tests) {
	if last.dir != "" {
		list = append(list, last)
	}
	for dir := filepath.Dir(r.file); dir != "."; dir = filepath.Dir(dir) {
		if files, _ := filepath.Glob("internal/" + dir + "/*_test.go"); len(files) > 0 { // the pattern is well formed
			list = append(list, tests{dir, ".*"})
		}
	}
	return append(list, tests{simPackage, ".*"})
}

// catch returns a test that fails without a rule.
func catch(r rule, last tests) (tests, error) {
	for _, some := range suspects(r, last) {
		if failed, err := some.firstFailure(r); err != nil {
			return tests{}, err
		} else if failed != "" {
			return tests{some.dir, failed}, nil
		}
	}
	return tests{}, errors.New("no test fails without it")
}

// demandPassing runs catchers with every rule in place. One that fails then has proved nothing.
func demandPassing(catchers []tests) error {
	names := map[string][]string{}
	for _, c := range slices.DeleteFunc(slices.Clone(catchers), func(c tests) bool { return c.dir == "" }) {
		names[c.dir] = append(names[c.dir], c.pattern)
	}
	for dir, patterns := range names {
		if failed, err := (tests{dir, strings.Join(patterns, "|")}).firstFailure(); err != nil {
			return err
		} else if failed != "" {
			return fmt.Errorf("%s fails with every rule in place", failed)
		}
	}
	return nil
}

// firstFailure runs the tests with some edits until one fails, and returns its name, or "" if all pass.
// An edit that does not compile is an error, and so are tests that end with no verdict.
func (t tests) firstFailure(edits ...rule) (name string, err error) {
	dir, err := os.MkdirTemp("", "removal")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	edited, err := overlay(edits, dir)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "test")
	build := exec.Command("go", "test", "-c", "-o", binary, "-overlay", edited, "-vet=off", "-ldflags=-s", "./internal/"+t.dir)
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %.2000s", err, out)
	}
	run := exec.Command(binary, "-test.run", "^("+t.pattern+")$", "-test.timeout=10m")
	if t.dir == simPackage {
		run.Args = append(run.Args, "-test.skip", luckyTests)
	}
	run.Dir, run.Env = filepath.Join("internal", t.dir), append(os.Environ(), "TMPDIR="+dir)
	return runUntilFailure(run)
}

// runUntilFailure kills a test binary at its first failure. With -failfast, its parallel tests would go on.
func runUntilFailure(run *exec.Cmd) (name string, err error) {
	out, err := run.StdoutPipe()
	if err != nil {
		return "", err
	}
	var complaints strings.Builder
	run.Stderr = &complaints
	if err := run.Start(); err != nil {
		return "", err
	}
	lines := bufio.NewScanner(out)
	lines.Buffer(nil, 1<<30)
	for lines.Scan() {
		if match := failedTest.FindStringSubmatch(lines.Text()); match != nil {
			_, _ = run.Process.Kill(), run.Wait() // it has given its verdict
			return match[1], nil
		}
	}
	if err := run.Wait(); err != nil {
		return "", fmt.Errorf("%w: %.500s", err, &complaints)
	}
	return "", nil
}
