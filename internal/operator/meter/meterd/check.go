package meterd

import (
	"context"
	"fmt"
	"math"
	"sync"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
)

// Checked is one reading of one meter.
type Checked struct {
	Name    string       `json:"name"`
	Reading *power.Watts `json:"reading_w"`         // nil if it gave none that can be true
	Nodes   *power.Watts `json:"nodes_w,omitempty"` // their draw at about that time, if it includes them and the roots answer
	Problem string       `json:"problem,omitempty"`
}

// Check reads each meter once. The draw is zero if the roots could not be asked.
func Check(ctx context.Context, entries []Entry, draw api.Draw) []Checked {
	var cluster meter.Cluster
	now := clock.Uptime{}.Now()
	cluster.Hear(now, draw)
	all := make([]Checked, len(entries))
	var reading sync.WaitGroup
	for i, e := range entries {
		reading.Go(func() {
			defer e.Close()
			all[i].Name = e.Name
			if err := all[i].fill(ctx, e, meter.New(now, e.Terms, &cluster), now, power.Watts(draw.FeedW)); err != nil {
				all[i].Problem = err.Error()
			}
		})
	}
	reading.Wait()
	return all
}

func (c *Checked) fill(ctx context.Context, e Entry, m *meter.Meter, now clock.Time, feed power.Watts) error {
	values, err := e.Read(ctx)
	if err != nil {
		return err
	}
	if err := e.Check(values, feed); err != nil {
		return fmt.Errorf("%w; check the register or the OID, the type, the order of words and the scale", err)
	}
	c.Reading = new(power.Watts(math.Round(meter.Sum(values))))
	c.Nodes, err = m.Judge(now, values)
	return err
}
