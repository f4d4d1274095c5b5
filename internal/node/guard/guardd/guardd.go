// Package guardd is the I/O shell around a node's guard. One goroutine runs the state machine and does nothing
// that can block. Each limit, each sensor, the watchdog, the agent and the log have goroutines of their own.
package guardd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/parts"
)

const (
	// startTimeout is how long the floor may take to read back and settle, and the watchdog to be armed, before the guard gives up.
	startTimeout = 5 * time.Second
	// warnAfter is for how long the guard must be failing before the log says so. Each failed write makes it so for a moment.
	warnAfter = 250 * time.Millisecond
)

// Watchdog takes the machine down unless it is fed in time. A call may block.
type Watchdog interface {
	// Feed starts its time afresh, and arms it if it is not armed.
	Feed(timeout time.Duration) error
	Disarm() error
}

// Config describes a guard process.
type Config struct {
	Parts parts.Inventory
	Node  guard.Config // what the parts make up; Run fills in its floor
	// Watchdog is not used in shadow.
	Watchdog Watchdog
	// Socket is where the agent connects. The last floor and a lock are kept beside it.
	Socket string
	// ID is the machine's. It must change when the machine boots, and only then.
	ID    uint64
	Log   *slog.Logger // nil for none
	Ready func()       // called once the floor is in force and an agent can connect; may be nil
}

// daemon belongs to the goroutine that runs the state machine. The others reach it through do.
type daemon struct {
	*guard.Guard
	*workers
	config   Config
	hardware datasheet.Hardware
	log      *queuedLog
	floors   floorFile

	events  chan func(now clock.Time)
	done    chan struct{} // closed when the state machine no longer runs
	session *session      // the agent that has been let in; nil if none has
	well    clock.Time    // when the guard was last not failing
	warned  bool          // the log says that it is failing
}

// Run guards the node. When ctx ends it puts the floor in force, and only then disarms the watchdog
// and returns. If the floor does not read back, it goes on trying until the watchdog takes the node down.
func Run(ctx context.Context, config Config) error {
	sheet, err := config.Node.Sheet()
	if err != nil {
		return err
	}
	unlock, err := Lock(config.Socket)
	if err != nil {
		return err
	}
	defer unlock()
	d := &daemon{
		config: config, hardware: datasheet.Hardware{ID: config.ID, Sheet: sheet}, floors: floorFileOf(config),
		events: make(chan func(clock.Time)), done: make(chan struct{}),
		log: newQueuedLog(cmp.Or(config.Log, slog.New(slog.DiscardHandler))),
	}
	defer d.log.close()
	defer close(d.done)
	if config.Node.Shadow {
		d.hardware.Shadow, d.config.Parts, d.config.Watchdog = true, inShadow(config.Parts), noWatchdog{}
	} else {
		d.hardware.Watchdog = guard.Linger
	}
	config.Node.Floor = d.floors.load()
	d.workers = d.startWorkers()
	if d.Guard, err = guard.New(config.Node, d.workers); err != nil {
		return err
	}

	if err := d.start(); err != nil {
		return err
	}
	listener, err := listen(config.Socket)
	if err == nil {
		go d.accept(listener)
		landed, _ := d.Read()
		d.log.info("guard ready", "shadow", config.Node.Shadow, "floor", landed.Floor, "min", sheet.Min, "max", sheet.Max, "socket", config.Socket)
		if config.Ready != nil {
			go config.Ready()
		}
		d.runUntil(ctx.Done(), func() bool { return false })
		listener.Close()
	}
	d.Stop()
	d.runUntil(nil, func() bool { return d.State() == guard.Stopped })
	d.log.info("guard stopped", "limits_left_at_floor", !config.Node.Shadow)
	return errors.Join(err, d.config.Watchdog.Disarm())
}

// start runs the guard until the floor has read back and settled, and the watchdog is armed.
func (d *daemon) start() error {
	timeout, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	d.runUntil(timeout.Done(), func() bool { return d.State() != guard.Starting || d.feedFailure != nil })
	switch {
	case d.feedFailure != nil: // it was fed at the floor, so it is safe to disarm
		return errors.Join(fmt.Errorf("cannot arm the watchdog: %w", d.feedFailure), d.config.Watchdog.Disarm())
	case d.State() == guard.Starting:
		return fmt.Errorf("the floor was not in force after %v: %w", startTimeout, cmp.Or(d.failure(clock.Uptime{}.Now()), errors.New("a part or the watchdog does not answer")))
	}
	return nil
}

// runUntil runs the state machine until a channel is closed or a condition holds.
func (d *daemon) runUntil(end <-chan struct{}, done func() bool) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var event func(clock.Time)
		select {
		case event = <-d.events:
		case <-timer.C:
		case <-end:
			return
		}
		now := clock.Uptime{}.Now()
		if event != nil {
			event(now)
		}
		timer.Reset(d.Step(now).Sub(now))
		d.report(now)
		if done() {
			return
		}
	}
}

// do has the state machine's goroutine call f, and reports false if that has ended.
func (d *daemon) do(f func(now clock.Time)) bool {
	select {
	case d.events <- f:
		return true
	case <-d.done:
		return false
	}
}

// report tells the log and the agent what has changed.
func (d *daemon) report(now clock.Time) {
	failure := d.failure(now)
	if d.State() != guard.Failing {
		d.well = now
	}
	switch failing := now.Sub(d.well) > warnAfter; {
	case failing && !d.warned:
		d.warned = true
		d.log.warn("the watchdog is not being fed: the limits are above the lease or cannot be read, or it takes no feeds", "error", failure)
	case d.warned && d.State() == guard.Guarding:
		d.warned = false
		d.log.info("the watchdog is being fed again")
	case failure != nil:
		d.log.seldom("a part does not obey", "error", failure)
	}
	if d.session != nil {
		d.tell(d.session, failure)
	}
}

func (d *daemon) failure(now clock.Time) error {
	part, err := d.Failure(now)
	if err != nil {
		return fmt.Errorf("%s: %w", d.config.Parts.Parts[part].Describe().Name, err)
	}
	return nil
}

// inShadow returns the parts with their limits kept in memory, so that only their sensors are reached.
func inShadow(found parts.Inventory) parts.Inventory {
	shadows := parts.Inventory{Meter: found.Meter}
	for _, p := range found.Parts {
		shadows.Parts = append(shadows.Parts, &shadowPart{p, p.Describe().Max})
	}
	return shadows
}

type shadowPart struct {
	parts.Part
	limit power.Watts
}

func (p *shadowPart) Limit() (power.Watts, error) { return p.limit, nil }

func (p *shadowPart) Set(limit power.Watts) error {
	p.limit = limit
	return nil
}

type noWatchdog struct{}

func (noWatchdog) Feed(time.Duration) error { return nil }
func (noWatchdog) Disarm() error            { return nil }
