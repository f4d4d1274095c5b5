package redfish

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/bmc"
)

// visitsAtOnce bounds the nodes that a command works on together.
const visitsAtOnce = 256

// absurdRange is over twice the widest ratio between a highest limit and a lowest that any BMC has been seen to give.
const absurdRange = 20

// visit calls work for each target, with a session of its own on each BMC.
func visit(targets []*Target, work func(index int, client *bmc.Client)) {
	clients := map[string]*bmc.Client{}
	var all errgroup.Group
	all.SetLimit(visitsAtOnce)
	for i, t := range targets {
		if clients[t.Access.URL] == nil {
			clients[t.Access.URL] = bmc.NewClient(t.Access, "")
		}
		client := clients[t.Access.URL]
		all.Go(func() error { work(i, client); return nil })
	}
	_ = all.Wait() // none fails
	for _, client := range clients {
		all.Go(func() error { client.LogOut(); return nil })
	}
	_ = all.Wait()
}

// Finding is what a check has found of one node.
type Finding struct {
	Node    string         `json:"node"`
	Model   string         `json:"model,omitempty"`
	Limits  []LimitFinding `json:"limits,omitempty"`
	LeftOut []string       `json:"unused,omitempty"`
	Assumed []string       `json:"assumed,omitempty"`
	Timed   *Timed         `json:"timed,omitempty"`
	Refusal string         `json:"error,omitempty"` // why it has no type

	Sheet datasheet.Sheet `json:"-"`
}

// LimitFinding is one of a node's limits.
type LimitFinding struct {
	Path   string      `json:"path"`
	Covers string      `json:"covers"`
	Min    power.Watts `json:"min_w,omitempty"`
	Max    power.Watts `json:"max_w,omitempty"`
	Limit  power.Watts `json:"limit_w,omitempty"`
	Draw   power.Watts `json:"draw_w,omitempty"`
}

// Check reads each target's BMC. If timeIn is not "", it also times a write, and that is the directory of the nodes' records.
func Check(ctx context.Context, targets []*Target, timeIn string) []Finding {
	findings := make([]Finding, len(targets))
	visit(targets, func(i int, client *bmc.Client) {
		f := &findings[i]
		f.Node = targets[i].Name
		if err := f.check(ctx, client, targets[i], timeIn); err != nil {
			f.Refusal = err.Error()
		}
	})
	return findings
}

func (f *Finding) check(ctx context.Context, client *bmc.Client, t *Target, timeIn string) error {
	s, unshaped := find(ctx, client, t)
	if s == nil {
		return unshaped
	}
	began := time.Now()
	v, err := s.read(ctx, bmc.SlowCall)
	if err != nil {
		return err
	}
	f.Sheet = datasheet.Sheet{Range: s.Range, Device: s.typicalDevice(time.Since(began))}
	f.Model, f.LeftOut, f.Assumed = s.Model, s.LeftOut, s.assumed
	for i, l := range s.Limits {
		f.Limits = append(f.Limits, LimitFinding{l.Path, l.Covers, l.Range.Min, l.Range.Max, v[i].Watts, v[i].Draw})
	}
	if err := errors.Join(v.unfit(), unshaped); err != nil {
		return err
	}
	// An agent takes the BMC's own figure instead, since a refusal would leave the node uncapped.
	if t.Min != 0 && t.Min < s.Min {
		return fmt.Errorf("min is %v, but the lowest setting that the BMC takes is %v; raise min, or leave it out", t.Min, s.Min)
	} else if s.Min < s.Max/absurdRange {
		return fmt.Errorf("no node that draws up to %v can keep to %v; give a min that has been measured", s.Max, s.Min)
	}
	off := s.Off
	for i, l := range s.Limits {
		if v[i].Draw == 0 && !off {
			return fmt.Errorf("%s gives no reading, and only a sensor can show that a limit holds", l.Path)
		}
	}
	if off {
		f.Assumed = append(f.Assumed, "the node is off, so its sensor is untried, and some BMCs give another range once it has booted")
	}
	if timeIn == "" {
		f.Assumed = append(f.Assumed, "write and settle are typical figures, and the cap depends on settle; measure them with --time-write")
	} else if f.Timed, err = timeWrite(ctx, timeIn, t, s, &f.Sheet); err != nil {
		return err
	}
	return f.Sheet.Check()
}

// typicalDevice is the redfish device, or a slower one if the BMC says so, or takes that long over a read of all the limits.
func (s *shape) typicalDevice(read time.Duration) datasheet.Device {
	d, _ := datasheet.Named("redfish") // that name is known
	for _, l := range s.Limits {
		d.Settle = max(d.Settle, roundUp(l.Delay))
	}
	// A write may wait for a read, and is followed by one.
	d.Sample, d.Write = max(d.Sample, roundUp(read*3/2)), max(d.Write, min(roundUp(3*read), 10*time.Second))
	return d
}

func roundUp(d time.Duration) time.Duration { return (d + time.Second - 1).Truncate(time.Second) }
