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

	"wattlease/internal/verify/audit"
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
	return errors.Join(errs...)
}

func (c *scoreCommand) score(path string) error {
	s, err := scenario.Load(path)
	if err != nil {
		return err
	}
	var trace io.Writer
	if c.Trace {
		trace = os.Stdout
	}
	begun := time.Now()
	record, counts, err := sim.Play(s, c.Seed, trace)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	report, err := audit.Judge(record)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	fmt.Printf("== %s, played and judged in %.1fs\n", path, time.Since(begun).Seconds())
	report.Print(os.Stdout)
	fmt.Println("\neach second:")
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%10.1f  %s\n", float64(counts[name])/s.Duration.Seconds(), name)
	}
	return report.Err()
}
