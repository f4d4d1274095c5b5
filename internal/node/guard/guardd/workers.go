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
	daemon      *daemon
	limits      []worker
	watchdog    worker
	feedFailure error // of the last feed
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
	w, found := &workers{daemon: d, watchdog: d.startWorker()}, d.config.Parts
	for i, p := range found.Parts {
		w.limits = append(w.limits, d.startWorker())
		go d.sample(i, p)
	}
	if found.Meter != nil {
		go d.sample(len(found.Parts), found.Meter)
	}
	return w
}

func (w *workers) SetLimit(part int, limit power.Watts) {
	w.limitAfter(part, func(p parts.Part) error { return p.Set(limit) })
}

func (w *workers) ReadLimit(part int) {
	w.limitAfter(part, func(parts.Part) error { return nil })
}

// limitAfter does something to a part, and then tells the state machine its limit.
func (w *workers) limitAfter(part int, first func(parts.Part) error) {
	d := w.daemon
	w.limits[part] <- func() {
		var limit power.Watts
		p := d.config.Parts.Parts[part]
		err := first(p)
		if err == nil {
			limit, err = p.Limit()
		}
		d.do(func(now clock.Time) { d.Limited(now, part, limit, err) })
	}
}

func (w *workers) Feed(timeout time.Duration) {
	d := w.daemon
	w.watchdog <- func() {
		err := d.config.Watchdog.Feed(timeout)
		if err != nil {
			d.log.seldom("the watchdog could not be fed", "error", err)
		}
		d.do(func(now clock.Time) {
			w.feedFailure = err
			d.Fed(now, err)
		})
	}
}

// sample reads one sensor for as long as the guard runs.
func (d *daemon) sample(index int, p parts.Part) {
	ticker := time.NewTicker(p.Describe().Sample)
	defer ticker.Stop()
	for {
		if reading, err := p.Sense(); err != nil {
			d.log.seldom("a sensor failed; the node has no new readings meanwhile", "part", p.Describe().Name, "error", err)
		} else {
			d.do(func(now clock.Time) { d.Sampled(now, index, reading) })
		}
		select {
		case <-ticker.C:
		case <-d.done:
			return
		}
	}
}
