package part

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/skew"
	"wattlease/internal/verify/record"
)

// life is a part that is being merged. Its methods give times on the reference's clock.
type life struct {
	Info
	dir    string
	pulses []Pulse
	last   clock.Time // its last sign of life
	clocks skew.Map
	bound  time.Duration // on the error of clocks
}

func (l *life) isReference() bool { return l.Machine == len(l.Layout.Machines)-1 }

func (l *life) micros(t clock.Time) int64 { return l.clocks.Reference(t).Microseconds() }

func (l *life) shift(us int64) int64 { return l.micros(clock.Time(us) * clock.Time(time.Microsecond)) }

// load reads the pulses, and fits the clock for a run of some length.
func (l *life) load(length time.Duration) (err error) {
	if err := record.Trim(l.dir); err != nil {
		return err
	}
	if l.pulses, err = record.ReadLog[Pulse](filepath.Join(l.dir, PulseFile)); err != nil {
		return err
	}
	l.last = l.Began
	var samples []skew.Sample
	for _, p := range l.pulses {
		l.last = max(l.last, p.At)
		if p.Sample != nil {
			samples = append(samples, *p.Sample)
		}
	}
	if l.isReference() {
		return nil
	}
	if len(samples) == 0 {
		return fmt.Errorf("%s has no reading of the last machine's clock; copy it again", l.dir)
	}
	l.clocks, l.bound = skew.Fit(samples, l.Began, min(l.last, l.Zero.Add(length)))
	return nil
}

// target names the merged copy of one of the part's files.
func (l *life) target(out, name string) string {
	return filepath.Join(out, filepath.Dir(name), fmt.Sprintf("%x-%s", l.Life, filepath.Base(name)))
}

func (l *life) copySettings(out, name string) error {
	from, err := os.Open(filepath.Join(l.dir, name))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := record.OpenSettings(l.target(out, name))
	if err != nil {
		return err
	}
	rows := bufio.NewWriter(to)
	_, err = record.ReadSettings(from, func(s record.Setting) error {
		// A lease keeps the length that its own machine gave it.
		shifted := l.shift(s.TimeUS)
		s.TimeUS, s.UntilUS = shifted, s.UntilUS+shifted-s.TimeUS
		_, err := rows.Write(record.AppendSetting(rows.AvailableBuffer(), s))
		return err
	})
	if err = errors.Join(err, rows.Flush(), to.Close()); err != nil {
		return fmt.Errorf("%s: %w", from.Name(), err)
	}
	return nil
}

func (l *life) copyLedger(out, name string) error {
	lines, err := record.ReadLog[record.Ledger](filepath.Join(l.dir, name))
	for i := range lines {
		lines[i].TimeUS = l.shift(lines[i].TimeUS)
	}
	return errors.Join(err, appendLines(l.target(out, name), lines))
}

// faults returns those that the lab made. They ended with it at the latest.
func (l *life) faults() ([]record.Fault, error) {
	faults, err := record.ReadLog[record.Fault](filepath.Join(l.dir, record.FaultsFile))
	began, last := l.Began.Microseconds(), l.last.Microseconds()
	for i := range faults {
		f := &faults[i]
		f.FromUS, f.ToUS = l.shift(max(f.FromUS, began)), l.shift(min(f.ToUS, last))
	}
	return faults, err
}

func appendLines[T any](path string, lines []T) error {
	log, err := record.OpenLog[T](path)
	if err != nil {
		return err
	}
	for i := 0; i < len(lines) && err == nil; i++ {
		err = log.Append(lines[i])
	}
	return errors.Join(err, log.Close())
}
