package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/baseline"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

type compareCommand struct {
	Scenarios []string `arg:"" help:"Scenario files. Those named MIX-DEVICE-SEED are grouped by mix."`
	Cache     string   `help:"Keep the baselines' scores here, since they take most of the time. Empty it after changing their models." placeholder:"DIR"`
	Each      bool     `help:"Print a line for each file too."`
}

// trial is one file, and how wattlease and the baselines did on it.
type trial struct {
	path, mix, device string

	key    string // of the score that is compared
	loss   float64
	rivals rivals
	scores audit.Scores
	broken error
}

// rivals is the loss under the equal split, and the lowest under any baseline.
type rivals struct{ Equal, Best float64 }

var deviceAndSeed = regexp.MustCompile(`-(` + strings.Join(datasheet.Names(), "|") + `)-\d+$`)

func (c *compareCommand) Run() error {
	debug.SetGCPercent(400) // most of what is allocated is the record, which stays
	trials := make([]*trial, len(c.Scenarios))
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range c.Scenarios {
		all.Go(func() (err error) {
			trials[i], err = c.try(path)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return unjudged{err}
	}
	printTrials(os.Stdout, trials, c.Each)
	var broken []error
	for _, t := range trials {
		broken = append(broken, t.broken)
	}
	return verdict(broken)
}

func (c *compareCommand) try(path string) (*trial, error) {
	played, err := playFile(path, 1, nil)
	if err != nil {
		return nil, err
	}
	s, name := played.scenario, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	t := &trial{path: path, mix: deviceAndSeed.ReplaceAllString(name, ""), scores: played.report.Scores, broken: played.err()}
	t.key, t.loss = baseline.Loss(s, &t.scores)
	t.device = cmp.Or(s.Machine.Device.Name(), "other devices")
	if len(s.Machine.Types) > 0 {
		t.device = generate.MixedDevices
	}
	t.rivals, err = c.cachedRivals(played.record)
	return t, err
}

func (c *compareCommand) cachedRivals(run *record.Record) (r rivals, err error) {
	s := run.Scenario
	if c.Cache == "" || s.Machine.Meter != nil { // its ceilings differ from one build to the next
		return scoreRivals(run)
	}
	text, err := scenario.Marshal(s)
	if err != nil {
		return r, err
	}
	path := filepath.Join(c.Cache, fmt.Sprintf("%x.json", sha256.Sum256(text)))
	if kept, err := os.ReadFile(path); err == nil && json.Unmarshal(kept, &r) == nil {
		return r, nil
	}
	if r, err = scoreRivals(run); err != nil {
		return r, err
	}
	kept, err := json.Marshal(r)
	return r, errors.Join(err, os.MkdirAll(c.Cache, 0o755), os.WriteFile(path, kept, 0o644))
}

func scoreRivals(run *record.Record) (rivals, error) {
	s, r := run.Scenario, rivals{Best: math.Inf(1)}
	for _, c := range baseline.Controllers {
		result, err := c.Under(run).Best(s)
		if err != nil {
			return r, err
		}
		_, loss := baseline.Loss(s, &result.Scores)
		if c.Poll == 0 {
			r.Equal = loss
		}
		r.Best = min(r.Best, loss)
	}
	return r, nil
}
