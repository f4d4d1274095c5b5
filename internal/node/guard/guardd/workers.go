package guardd

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// workers is the state machine's guard.Hardware. It has at most one call under way
// on each of them, so there is always room in their channels.
type workers struct {
	daemon *daemon
	parts  []parts.Part
	limits []worker
}

// watched is a part whose limit exists only here.
type watched struct {
	parts.Part
	limit power.Watts
}

func (w *watched) Limit() (power.Watts, error) { return w.limit, nil }

func (w *watched) Set(limit power.Watts) error {
	w.limit = limit
	return nil
}

// worker is a goroutine that makes calls which may block.
type worker chan func()

func (d *daemon) startWorker() worker {
	w := make(worker, 1)
	go func() {
		for {
			select {
			case call := <-w:
				call()
			case <-d.done:
				return
			}
		}
	}()
	return w
}

func (d *daemon) startWorkers() *workers {
	w, found := &workers{daemon: d}, d.config.Parts
	for i, p := range found.Parts {
		go d.sample(i, p)
		if d.config.Node.Watch {
			p = &watched{Part: p, limit: parts.Uncapped}
		}
		w.parts, w.limits = append(w.parts, p), append(w.limits, d.startWorker())
	}
	if found.Meter != nil {
		go d.sample(len(found.Parts), found.Meter)
	}
	return w
}

func (w *workers) SetLimit(part int, limit power.Watts) {
	w.call(part, func(p parts.Part) (power.Watts, error) { return limit, p.Set(limit) }) // Set reads it back.
}

func (w *workers) ReadLimit(part int) { w.call(part, parts.Part.Limit) }

// call has a part's worker find its limit, and tell the state machine.
func (w *workers) call(part int, find func(parts.Part) (power.Watts, error)) {
	d := w.daemon
	w.limits[part] <- func() {
		limit, err := find(w.parts[part])
		d.do(func(now clock.Time) { d.Limited(now, part, limit, err) })
	}
}

// sample reads one sensor for as long as the guard runs.
func (d *daemon) sample(index int, p parts.Part) {
	ticker := time.NewTicker(p.Describe().Sample)
	defer ticker.Stop()
	for {
		reading, err := p.Sense()
		d.do(func(now clock.Time) {
			d.Sampled(now, index, reading, err)
			if failure := d.SensorFailure(index); failure != nil {
				d.warnSeldom("a sensor failed, so its part counts at the most that it may draw", "part", p.Describe().Name, "error", failure)
			}
		})
		select {
		case <-ticker.C:
		case <-d.done:
			return
		}
	}
}
