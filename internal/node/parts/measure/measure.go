// Package measure times how soon a part obeys a cut. It writes the part's limit.
package measure

import (
	"context"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

const rounds = 3

// Result has the longest times that were seen.
type Result struct {
	Write, Settle time.Duration
}

// Part cuts a busy part to its lowest limit and back a few times. It never sets a limit above the one that
// it found, and ends at that one, or at the part's highest if there was none.
func Part(ctx context.Context, p parts.Part) (Result, error) {
	m := &run{Part: p, Description: p.Describe()}
	found, err := p.Limit()
	if err != nil {
		return Result{}, err
	}
	if found <= m.Min {
		return Result{}, fmt.Errorf("its limit is %v, which leaves nothing to cut", found)
	}
	for range rounds {
		if err := m.round(ctx, min(found, m.Max)); err != nil {
			return Result{}, err
		}
	}
	return m.longest, nil
}

type run struct {
	parts.Part
	parts.Description
	longest Result
}

func (m *run) round(ctx context.Context, restore power.Watts) (err error) {
	// The sensor's window must have left the last round's cut behind.
	var before power.Watts
	for start := time.Now(); time.Since(start) < m.Settle+m.Window+m.Sample; {
		if before, err = m.next(ctx); err != nil {
			return err
		}
	}
	// Under half of the fall may be lost in what the sensor's errors explain.
	if m.Explains((before+m.Min)/2, m.Min) {
		return fmt.Errorf("it draws %v, too little to show a cut to %v; measure it under a steady load", before, m.Min)
	}
	defer func() { err = errors.Join(err, m.set(restore)) }()
	if err := m.set(m.Min); err != nil {
		return err
	}
	for cut := time.Now(); ; {
		draw, err := m.next(ctx)
		if err != nil {
			return err
		}
		if m.Explains(draw, m.Min) {
			// What the reading still has above the limit says how much of its window was before the fall.
			fallen := float64(before-max(draw, m.Min)) / float64(before-m.Min)
			m.longest.Settle = max(m.longest.Settle, time.Since(cut)-time.Duration(fallen*float64(m.Window)))
			return nil
		}
		if time.Since(cut) > datasheet.MaxSettle+m.Window+m.Sample {
			return fmt.Errorf("it still draws %v over %v after a cut to %v; give it a higher lowest limit with --part", draw, datasheet.MaxSettle, m.Min)
		}
	}
}

func (m *run) set(limit power.Watts) error {
	start := time.Now()
	err := m.Set(limit)
	m.longest.Write = max(m.longest.Write, time.Since(start))
	return err
}

// next returns the draw a little later.
func (m *run) next(ctx context.Context) (power.Watts, error) {
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(min(m.Sample, 100*time.Millisecond)):
	}
	r, err := m.Sense()
	return r.Draw, err
}
