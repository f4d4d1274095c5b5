package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/verify/sim"
)

type seedsCommand struct {
	First    uint64   `help:"The first seed." default:"1"`
	Count    uint64   `help:"How many seeds." default:"1000"`
	Failures uint64   `help:"Stop after this many have failed." default:"10"`
	Ignore   []string `help:"Checks whose failure does not count." placeholder:"reuse"`
	Circuits *bool    `help:"Play only those of the seeds that have circuits, or only the others." negatable:""`
}

func (c *seedsCommand) Run() error {
	// A seed keeps little alive, so by default the collector would run all the time.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(512 << 20)
	var started, played, failed atomic.Uint64
	var workers sync.WaitGroup
	begun := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failed.Load() < c.Failures {
				i := started.Add(1) - 1
				if i >= c.Count {
					return
				}
				if c.Circuits != nil && *c.Circuits != sim.Wired(c.First+i) {
					continue
				}
				played.Add(1)
				if failure := sim.Run(c.First+i, sim.Trace{}); failure != nil && !slices.Contains(c.Ignore, failure.Check) {
					failed.Add(1)
					fmt.Printf("seed %d%s: %v\n", c.First+i, describeFeatures(c.First+i), failure)
				}
			}
		})
	}
	workers.Wait()
	fmt.Printf("%d of %d seeds failed, in %.0fs\n", failed.Load(), played.Load(), time.Since(begun).Seconds())
	if failed.Load() > 0 {
		return errors.New("to see what happened, run: simulate replay SEED")
	}
	return nil
}

func describeFeatures(seed uint64) string {
	if names := sim.FeaturesOf(seed); len(names) > 0 {
		return " (" + strings.Join(names, ", ") + ")"
	}
	return ""
}

type replayCommand struct {
	Seed     uint64 `arg:""`
	Messages bool   `help:"Also print every message and every write."`
}

func (c *replayCommand) Run() error {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if failure := sim.Run(c.Seed, sim.Trace{To: out, Messages: c.Messages}); failure != nil {
		return failure
	}
	return nil
}
