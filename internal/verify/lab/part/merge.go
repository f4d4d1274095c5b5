package part

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// MergedDir is where Merge puts its record.
const MergedDir = "merged"

// Merge returns a directory that can be audited. That is dir itself unless it holds
// the parts of a run, which are then merged afresh into MergedDir in it.
func Merge(dir string) (string, error) {
	if _, err := os.Stat(filepath.Join(dir, InfoFile)); err == nil {
		return "", fmt.Errorf("%s is one machine's part of a run; put all parts under one directory, and audit that", dir)
	}
	if _, err := os.Stat(filepath.Join(dir, record.RunFile)); err == nil {
		return dir, nil
	}
	parts, err := Find(dir)
	if len(parts) == 0 {
		return dir, nil // the auditor says what is wrong with it
	}
	if err != nil {
		return "", err
	}
	m := &merger{dir: dir, out: filepath.Join(dir, MergedDir)}
	if err := m.load(parts); err != nil {
		return "", err
	}
	if err := m.checkComplete(); err != nil {
		return "", err
	}
	return m.out, m.write()
}

type merger struct {
	dir, out string
	lives    []*life // by machine, then in order
	final    *life   // the reference's, which ended the run
	run      record.Run
	scenario *scenario.Scenario
}

func (m *merger) load(parts map[string]Info) (err error) {
	copies := map[uint64]string{}
	for dir, info := range parts {
		if other, twice := copies[info.Life]; twice {
			return fmt.Errorf("%s and %s are copies of one part; remove the older", dir, other)
		}
		l := &life{Info: info, dir: dir}
		copies[info.Life], m.lives = dir, append(m.lives, l)
		if first := m.lives[0]; first.Run != l.Run {
			return fmt.Errorf("%s and %s are parts of different runs", dir, first.dir)
		}
		if run, err := record.ReadRun(dir); err == nil {
			m.final, m.run = l, run
		}
	}
	if m.final == nil {
		return fmt.Errorf("%s has no finished part of the last machine, so the run has no end; see that lab's output", m.dir)
	}
	if m.scenario, err = scenario.Load(filepath.Join(m.final.dir, record.ScenarioFile)); err != nil {
		return err
	}
	bounds := make([]time.Duration, len(m.final.Layout.Machines))
	for _, l := range m.lives {
		if err := l.load(time.Duration(m.run.EndUS-m.run.ZeroUS) * time.Microsecond); err != nil {
			return err
		}
		bounds[l.Machine] = max(bounds[l.Machine], l.bound)
	}
	slices.Sort(bounds) // any two machines are within the sum of their errors
	m.run.ClockErrorUS = (bounds[len(bounds)-1] + bounds[len(bounds)-2]).Microseconds() + 1
	slices.SortFunc(m.lives, func(a, b *life) int {
		return cmp.Or(a.Machine-b.Machine, cmp.Compare(a.micros(a.Began), b.micros(b.Began)))
	})
	return nil
}

// checkComplete refuses to take a machine for dead when it is its part that is missing.
func (m *merger) checkComplete() error {
	lastUS := map[uint64]int64{}
	present := make([]bool, len(m.final.Layout.Machines))
	for _, l := range m.lives {
		if err := m.checkWhole(l); err != nil {
			return err
		}
		lastUS[l.Life] = l.micros(l.last)
		present[l.Machine] = present[l.Machine] || l.micros(l.Began) <= m.run.ZeroUS
	}
	if i := slices.Index(present, false); i >= 0 {
		return fmt.Errorf("%s lacks the part in which machine %d began the run", m.dir, i+1)
	}
	for _, reference := range m.lives {
		for _, p := range reference.pulses {
			at := reference.micros(p.At)
			inRun := m.run.ZeroUS < at && at < m.run.EndUS
			if p.Heard != 0 && inRun && at > lastUS[p.Heard]+time.Second.Microseconds() {
				return fmt.Errorf("a lab ran %.1f s into the run, but its part machine-*-%x is missing or ends before; copy it once that lab has stopped",
					float64(at-m.run.ZeroUS)/1e6, p.Heard)
			}
		}
	}
	return nil
}

func (m *merger) write() error {
	faults, err := m.faults()
	if err != nil {
		return err
	}
	if err := m.clearOut(); err != nil {
		return err
	}
	if err := record.Create(m.out, m.scenario); err != nil {
		return err
	}
	var files errgroup.Group
	files.SetLimit(runtime.GOMAXPROCS(0))
	for _, l := range m.lives {
		for _, name := range record.Glob(l.dir, record.SettingsDir+"/*.csv") {
			files.Go(func() error { return l.copySettings(m.out, name) })
		}
		for _, name := range record.LedgerFiles(l.dir) {
			files.Go(func() error { return l.copyLedger(m.out, name) })
		}
		requests, unread := record.ReadLog[record.Request](filepath.Join(l.dir, record.RequestsFile)) // only the reference has any
		err = errors.Join(err, unread, appendLines(filepath.Join(m.out, record.RequestsFile), requests))
	}
	if err := errors.Join(err, files.Wait(), appendLines(filepath.Join(m.out, record.FaultsFile), faults)); err != nil {
		return err
	}
	return record.WriteRun(m.out, m.run)
}

// clearOut removes an earlier merge, and nothing else that has its name.
func (m *merger) clearOut() error {
	const mark = ".merged"
	if _, err := os.Stat(filepath.Join(m.out, mark)); err == nil {
		if err := os.RemoveAll(m.out); err != nil {
			return err
		}
	}
	err := os.Mkdir(m.out, 0o750)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is in the way of the merged record; move it", m.out)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(m.out, mark), nil, 0o600))
}

// faults gathers those of the labs, those from outside, and the gaps between lives:
// a lab's processes die with it.
func (m *merger) faults() ([]record.Fault, error) {
	faults, err := m.outside()
	if err != nil {
		return nil, err
	}
	for i, l := range m.lives {
		own, err := l.faults()
		if err != nil {
			return nil, err
		}
		gap := record.Fault{
			Do: scenario.Kill, FromUS: l.micros(l.last.Add(Beat)), ToUS: m.run.EndUS,
			Target: m.targets(func(machine int) bool { return machine == l.Machine }), From: []string{},
		}
		if i+1 < len(m.lives) && m.lives[i+1].Machine == l.Machine {
			gap.ToUS = m.lives[i+1].micros(m.lives[i+1].Began)
		}
		faults = append(append(faults, own...), gap)
	}
	for i := range faults {
		faults[i].ToUS = min(faults[i].ToUS, m.run.EndUS)
	}
	faults = slices.DeleteFunc(faults, func(f record.Fault) bool { return f.FromUS > f.ToUS || len(f.Target) == 0 })
	slices.SortStableFunc(faults, func(a, b record.Fault) int { return cmp.Compare(a.FromUS, b.FromUS) })
	return faults, nil
}

// targets names all that runs on some machines.
func (m *merger) targets(on func(machine int) bool) []string {
	l := m.final.Layout
	return l.Targets(&m.scenario.Machine, l.Where(func(e layout.Endpoint) bool { return on(l.MachineOf(e)) }))
}
