package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
	"wattlease/internal/verify/sim"
)

type scoreCommand struct {
	Scenarios []string `arg:"" help:"Scenario files."`
	Seed      uint64   `help:"Decides the sensors' phases and the latencies." default:"1"`
	Trace     bool     `help:"Print faults, log entries and changed settings as they happen."`
}

func (c *scoreCommand) Run() error {
	debug.SetGCPercent(400) // most of what is allocated is the record, which stays
	var errs []error
	for _, path := range c.Scenarios {
		errs = append(errs, c.score(path))
	}
	return verdict(errs)
}

func (c *scoreCommand) score(path string) error {
	var trace io.Writer
	if c.Trace {
		trace = os.Stdout
	}
	begun := time.Now()
	played, err := playFile(path, c.Seed, trace)
	if err != nil {
		return err
	}
	fmt.Printf("== %s, played and judged in %.1fs\n", path, time.Since(begun).Seconds())
	played.report.Print(os.Stdout)
	fmt.Println("\neach second:")
	for _, name := range slices.Sorted(maps.Keys(played.counts)) {
		fmt.Printf("%10.1f  %s\n", float64(played.counts[name])/played.scenario.Duration.Seconds(), name)
	}
	return played.err()
}

// playedFile is a scenario that has been played and judged.
type playedFile struct {
	path     string
	scenario *scenario.Scenario
	record   *record.Record
	report   *audit.Report
	counts   sim.Counts
}

func playFile(path string, seed uint64, trace io.Writer) (*playedFile, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	rec, counts, err := sim.Play(s, seed, trace)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	report, err := audit.Judge(rec)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &playedFile{path, s, rec, report, counts}, nil
}

// err returns nil if the run passed.
func (p *playedFile) err() error {
	if err := p.report.Err(); err != nil {
		return fmt.Errorf("%s: %w", p.path, err)
	}
	return nil
}

// exitUnjudged is the exit status for bad input. As with `wattlease audit`, that of a broken promise is 1.
const exitUnjudged = 2

// unjudged is bad input, or a run that could not be judged.
type unjudged struct{ error }

func (unjudged) ExitCode() int { return exitUnjudged }

// verdict joins the errors of several files. A broken promise in any of them decides the exit status.
func verdict(errs []error) error {
	err := errors.Join(errs...)
	var broken kong.ExitCoder
	if err == nil || errors.As(err, &broken) {
		return err
	}
	return unjudged{err}
}
