package meterd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// checksAtOnce keeps a check of thousands of meters from losing datagrams.
const checksAtOnce = 500

// checkedBack is long enough to show how often a series is scraped, at the usual intervals.
const checkedBack = 2 * time.Minute

// drawWait is longer than a site takes to tell of a second.
const drawWait = 8 * time.Second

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

// polled is a Checked that has yet to be judged.
type polled struct {
	Checked
	began, at clock.Time
	values    []meter.Value
	err       error
}

// Check reads each meter and each feed once. It then asks for the draw of that time, which is zero if the roots cannot be asked.
func Check(ctx context.Context, f *File, ask func() api.Draw) (all []*Checked) {
	for _, server := range f.servers {
		server.LookBack = checkedBack
	}
	var reading errgroup.Group
	reading.SetLimit(checksAtOnce)
	var cluster meter.Cluster
	var draw api.Draw
	var heard clock.Time
	var verdicts []func()
	check := func(c Checked, sources Sources, every time.Duration, judge func(*polled) error) {
		p := &polled{Checked: c}
		reading.Go(func() error {
			if p.read(ctx, sources); meter.IsAhead(p.values) {
				p.awaitNewer(ctx, sources, every)
			}
			return nil
		})
		all, verdicts = append(all, &p.Checked), append(verdicts, func() {
			if err := judge(p); err != nil {
				p.Problem = err.Error()
			}
		})
	}
	for _, e := range f.Meters {
		check(Checked{Name: e.Name}, e.Sources, e.Sample, func(p *polled) error {
			m := meter.New(heard, e.Terms, &cluster)
			m.HearCatches(heard, draw, e.Name, "")
			return p.judge(m)
		})
	}
	for _, e := range f.Circuits {
		c := e.follow(0)
		if e.Meter != nil {
			check(Checked{Name: e.Name, Circuit: true}, e.Meter.Sources, e.Meter.Sample, func(p *polled) error { return cmp.Or(e.checkAgainst(draw, f.Group, c, heard), p.judge(c.Meter)) })
		}
		for feed, sources := range e.FeedSources {
			check(Checked{Name: e.Name, Circuit: true, Feed: feedNames[feed]}, sources, meter.FeedPoll, func(p *polled) error { return cmp.Or(e.checkAgainst(draw, f.Group, c, heard), p.judgeFeed(e.Feeds)) })
		}
	}
	_ = reading.Wait() // each has kept its own error
	f.Close()
	read := clock.Uptime{}.Now()
	for range ticks(ctx, time.Second/2) {
		draw, heard = ask(), clock.Uptime{}.Now()
		if cluster.Hear(heard, draw); draw.ShortestTTLS == 0 || cluster.Covers(read) || heard.Sub(read) > drawWait {
			break
		}
	}
	for _, verdict := range verdicts {
		verdict()
	}
	return all
}

func (p *polled) read(ctx context.Context, sources Sources) {
	p.began = clock.Uptime{}.Now()
	p.values, p.err = sources.Read(ctx)
	p.at = clock.Uptime{}.Now()
}

// awaitNewer reads a source again until it has a newer sample, which it should have every so often.
func (p *polled) awaitNewer(ctx context.Context, sources Sources, every time.Duration) {
	first, until := p.values, p.at.Add(2*every+every/2)
	for range ticks(ctx, every/2) {
		if p.read(ctx, sources); p.err != nil || meter.HasMoved(first, p.values) {
			return
		}
		if p.at > until {
			break
		}
	}
	p.err = meter.ErrStandsAhead
}

// checkAgainst gives a circuit its draw, and returns what keeps the file's terms from holding there.
func (e *CircuitEntry) checkAgainst(draw api.Draw, load string, c *meter.Circuit, now clock.Time) error {
	if draw.Circuits == nil {
		return nil
	}
	meter.NewTable(load, []*meter.Circuit{c}, nil).Review(now, draw)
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

func (p *polled) judge(m *meter.Meter) (err error) {
	if p.err != nil {
		return p.err
	}
	if err := m.Check(p.values); err != nil {
		return fmt.Errorf("%w; check the register or the OID, the type, the order of words and the scale", err)
	}
	p.Reading = new(power.Watts(math.Round(meter.Sum(p.values))))
	p.Nodes, err = m.Judge(p.at, p.values)
	return err
}

func (p *polled) judgeFeed(feeds *meter.Feeds) error {
	lowest := math.Inf(1)
	for _, v := range p.values {
		lowest = min(lowest, v.Watts)
	}
	if !math.IsNaN(lowest) && !math.IsInf(lowest, 0) {
		p.Value = &lowest
	}
	return cmp.Or(p.err, feeds.Check(p.began, p.values))
}
