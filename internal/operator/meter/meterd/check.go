package meterd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// checksAtOnce keeps a check of thousands of meters from losing datagrams.
const checksAtOnce = 500

// Checked is one reading of one meter, or of one feed.
type Checked struct {
	Name    string       `json:"name"`
	Circuit bool         `json:"circuit,omitempty"`
	Feed    string       `json:"feed,omitempty"`
	Value   *float64     `json:"value,omitempty"`   // a feed's lowest, in its meter's own unit
	Reading *power.Watts `json:"reading_w"`         // nil if it gave none that can be true
	Nodes   *power.Watts `json:"nodes_w,omitempty"` // their draw at about that time, if it includes them and the roots answer
	Problem string       `json:"problem,omitempty"`
}

// Check reads each meter and each feed once. The draw is zero if the roots could not be asked.
func Check(ctx context.Context, f *File, draw api.Draw) []*Checked {
	var cluster meter.Cluster
	now := clock.Uptime{}.Now()
	cluster.Hear(now, draw)
	var all []*Checked
	var reading errgroup.Group
	reading.SetLimit(checksAtOnce)
	check := func(c *Checked, sources Sources, mistake error, judge func([]meter.Value) error) {
		all = append(all, c)
		reading.Go(func() error {
			values, err := sources.Read(ctx)
			if err == nil {
				err = judge(values)
			}
			if err = cmp.Or(mistake, err); err != nil {
				c.Problem = err.Error()
			}
			return nil
		})
	}
	for _, e := range f.Meters {
		c, m := &Checked{Name: e.Name}, meter.New(now, e.Terms, &cluster)
		check(c, e.Sources, nil, func(values []meter.Value) error { return c.judge(m, now, values) })
	}
	for _, e := range f.Circuits {
		circuit := e.follow(now)
		mistake := e.checkAgainst(draw, circuit, now)
		if c := (&Checked{Name: e.Name, Circuit: true}); e.Meter != nil {
			check(c, e.Meter.Sources, mistake, func(values []meter.Value) error { return c.judge(circuit.Meter, now, values) })
		}
		for feed, sources := range e.FeedSources {
			c := &Checked{Name: e.Name, Circuit: true, Feed: feedNames[feed]}
			check(c, sources, mistake, func(values []meter.Value) error { return c.judgeFeed(e.Feeds, values) })
		}
	}
	_ = reading.Wait() // each has kept its own error
	f.Close()
	return all
}

// checkAgainst gives a circuit its draw, and returns what keeps the file's terms from holding there.
func (e *CircuitEntry) checkAgainst(draw api.Draw, c *meter.Circuit, now clock.Time) error {
	if draw.Circuits == nil {
		return nil
	}
	meter.NewTable("", []*meter.Circuit{c}, nil).Review(now, draw)
	i, found := slices.BinarySearch(draw.Circuits.Names, e.Name)
	if !found {
		return errors.New("the cluster has no such circuit; `wattlease circuit list` shows them")
	}
	room, floors := power.Watts(draw.Circuits.LimitW[i]), power.Watts(draw.Circuits.FloorsW[i])
	if e.Feeds != nil {
		room = min(room, e.Feeds.Alone)
	}
	if e.Meter != nil {
		room -= e.Meter.OtherMost
	}
	if floors > room {
		return fmt.Errorf("its floors, %v, would not fit the %v that is left once its meter or a feed fails", floors, room)
	}
	return nil
}

func (c *Checked) judge(m *meter.Meter, now clock.Time, values []meter.Value) (err error) {
	if err := m.Check(values); err != nil {
		return fmt.Errorf("%w; check the register or the OID, the type, the order of words and the scale", err)
	}
	c.Reading = new(power.Watts(math.Round(meter.Sum(values))))
	c.Nodes, err = m.Judge(now, values)
	return err
}

func (c *Checked) judgeFeed(feeds *meter.Feeds, values []meter.Value) error {
	lowest := math.Inf(1)
	for _, v := range values {
		lowest = min(lowest, v.Watts)
	}
	if !math.IsNaN(lowest) && !math.IsInf(lowest, 0) {
		c.Value = &lowest
	}
	return feeds.Check(values)
}
