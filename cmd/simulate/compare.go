package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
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
	"wattlease/internal/verify/scenario"
	"wattlease/internal/verify/sim"
)

type compareCommand struct {
	Scenarios []string `arg:"" optional:"" help:"Scenario files. Those named SHAPE-DEVICE-SEED are grouped by shape. Without any, shapes are drawn."`

	Shapes        []string `group:"Drawn shapes" help:"Which to draw. Default: all that are not held out." placeholder:"NAME"`
	HeldOut       bool     `group:"Drawn shapes" help:"Draw the shapes that are held out of tuning too."`
	First         uint64   `group:"Drawn shapes" help:"The first seed." default:"1"`
	Seeds         uint64   `group:"Drawn shapes" help:"How many seeds of each shape on each device." default:"4"`
	Device        []string `group:"Drawn shapes" help:"A device's name or fields; may be repeated. Default: the named ones." sep:"none" xor:"devices"`
	RandomDevices uint64   `group:"Drawn shapes" help:"Draw so many devices instead, each with a seed of its own." placeholder:"N" xor:"devices"`

	Baselines bool   `help:"Score the baselines too, which takes several times as long." default:"true" negatable:""`
	Cache     string `help:"Keep the baselines' scores here for later runs. Empty it after changing their models." placeholder:"DIR"`
	Each      bool   `help:"Print a line for each scenario too."`

	Throttling bool `help:"Instead of scores, compare what the jobs' records say of throttling with the truth." xor:"instead"`
	Shadow     bool `help:"Instead of scores, compare what a run in shadow says would be withheld with what enforcing withholds." xor:"instead"`
}

// trial is one scenario, and how wattlease and the baselines did on it.
type trial struct {
	load          func() (*scenario.Scenario, error)
	name          string // with which it can be played again
	shape, device string

	scores   audit.Scores
	broken   []string // each promise that broke, with its first violation
	compared bool     // the baselines were scored
	rivals
	bills, billsInShadow []sim.Bill
}

// rivals is misplaced_pct under the equal split, and the lowest under any baseline.
type rivals struct{ Equal, Best float64 }

func (c *compareCommand) Run() error {
	debug.SetGCPercent(400) // most of what is allocated is the record, which stays
	trials := c.files()
	if len(trials) == 0 {
		trials = c.shapes()
	}
	if len(trials) == 0 {
		return errors.New("--seeds must be 1 or more")
	}
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range trials {
		all.Go(func() error {
			if err := c.play(t); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if c.Throttling {
		printThrottling(os.Stdout, trials)
	} else if c.Shadow {
		printShadow(os.Stdout, trials)
	} else if broken := printTrials(os.Stdout, trials, c.Each); broken > 0 {
		return fmt.Errorf("%d of %d runs broke a promise", broken, len(trials))
	}
	return nil
}

var deviceAndSeed = regexp.MustCompile(`-(ideal|inband|bmc|other)-\d+$`)

func (c *compareCommand) files() (trials []*trial) {
	for _, path := range c.Scenarios {
		shape := deviceAndSeed.ReplaceAllString(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), "")
		trials = append(trials, &trial{name: path, shape: shape, load: func() (*scenario.Scenario, error) { return scenario.Load(path) }})
	}
	return trials
}

func (c *compareCommand) shapes() (trials []*trial) {
	shapes, devices := c.Shapes, c.Device
	if len(shapes) == 0 {
		shapes = generate.Shapes()
	}
	if c.HeldOut {
		shapes = append(shapes, generate.HeldOutShapes()...)
	}
	if len(devices) == 0 {
		devices = datasheet.Names()
	}
	add := func(seed uint64, device string) {
		for _, shape := range shapes {
			trials = append(trials, &trial{
				name: fmt.Sprintf("--shape %s --seed %d --device %s", shape, seed, device), shape: shape,
				load: func() (*scenario.Scenario, error) { return generate.Shape(shape, seed, device) },
			})
		}
	}
	for i := range cmp.Or(c.RandomDevices, c.Seeds) {
		seed := c.First + i
		if c.RandomDevices > 0 {
			devices = []string{datasheet.Spec(generate.Device(seed)).String()}
		}
		for _, device := range devices {
			add(seed, device)
		}
	}
	return trials
}

func (c *compareCommand) play(t *trial) error {
	s, err := t.load()
	if err != nil {
		return err
	}
	if t.device = cmp.Or(s.Machine.Device.Name(), "other devices"); len(s.Machine.Types) > 0 {
		t.device = generate.MixedDevices
	}
	if c.Throttling || c.Shadow {
		if t.bills, err = sim.Bills(*s); err == nil && c.Shadow {
			s.Machine.Shadow, _ = s.Machine.ParseNodes(s.Machine.AllNodes())
			t.billsInShadow, err = sim.Bills(*s)
		}
		return err
	}
	record, _, err := sim.Play(s, 1, nil)
	if err != nil {
		return err
	}
	report, err := audit.Judge(record)
	if err != nil {
		return err
	}
	t.scores = report.Scores
	for _, key := range audit.Keys {
		if p := report.Promises[key]; !p.OK {
			t.broken = append(t.broken, fmt.Sprintf("%s %v", key, p.Violations[0]))
		}
	}
	if err := report.Err(); err != nil && len(t.broken) == 0 {
		return err
	}
	if t.compared = c.Baselines; t.compared {
		t.rivals, err = c.cachedRivals(s)
	}
	return err
}

func (c *compareCommand) cachedRivals(s *scenario.Scenario) (r rivals, err error) {
	if c.Cache == "" {
		return scoreRivals(s)
	}
	text, err := scenario.Marshal(s)
	if err != nil {
		return r, err
	}
	path := filepath.Join(c.Cache, fmt.Sprintf("%x.json", sha256.Sum256(text)))
	if kept, err := os.ReadFile(path); err == nil && json.Unmarshal(kept, &r) == nil {
		return r, nil
	}
	if r, err = scoreRivals(s); err != nil {
		return r, err
	}
	kept, err := json.Marshal(r)
	return r, errors.Join(err, os.MkdirAll(c.Cache, 0o755), os.WriteFile(path, kept, 0o644))
}

func scoreRivals(s *scenario.Scenario) (r rivals, err error) {
	for i, c := range baseline.Controllers {
		result, err := c.Best(s)
		if err != nil {
			return r, err
		}
		if c.Poll == 0 {
			r.Equal = result.MisplacedPct
		}
		if i == 0 || result.MisplacedPct < r.Best {
			r.Best = result.MisplacedPct
		}
	}
	return r, nil
}
