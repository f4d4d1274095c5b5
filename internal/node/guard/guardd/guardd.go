// Package guardd is the I/O shell around a node's guard. One goroutine runs the state machine and does nothing
// that can block. Each limit, each sensor and the agent have goroutines of their own.
package guardd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/guard"
	"wattlease/internal/node/parts"
)

const (
	// floorTimeout is how long the floor may take to read back and settle, at a start or a stop, before the guard gives up.
	floorTimeout = 10 * time.Second
	// warnAfter is for how long the guard must be failing before the log says so. Each failed write makes it so for a moment.
	warnAfter = 250 * time.Millisecond
	// failureGap spaces the log's lines about failures, which come many times a second while something is broken.
	failureGap = 10 * time.Second
)

// Config describes a guard process.
type Config struct {
	Parts parts.Inventory
	Node  guard.Config // what the parts make up; Run fills in its floor
	// ID is the machine's. It must change when the machine boots, and only then.
	ID uint64
	// FloorFile keeps the node's floor for the next guard.
	FloorFile string
	// Listen is called once the floor is in force, and returns where agents connect.
	Listen func() (net.Listener, error)
	// Answered, if set, is called on a goroutine of its own when an agent first writes a deadline that lies ahead. It does so only
	// on the word of a cluster that has this guard's description on record.
	Answered func()
	// Retiring is as in device.Reading. Only the answer to that then calls Answered.
	Retiring bool
	// Clock is the one that the agent's deadlines are on.
	Clock clock.Clock
	// Log must never block, or it would hold up the floor.
	Log *slog.Logger
}

// daemon belongs to the goroutine that runs the state machine. The others reach it through do.
type daemon struct {
	*guard.Guard
	config   Config
	hardware datasheet.Hardware
	floors   floorFile
	failures rate.Sometimes
	trials   trials

	events   chan func(now clock.Time)
	done     chan struct{} // closed when the state machine no longer runs
	session  *session      // the agent that has been let in; nil if none has
	well     clock.Time    // when the guard was last not failing
	answered bool          // Config.Answered has been called
	warned   bool          // the log says that it is failing
}

// Run guards the node. When ctx ends it puts the floor in force, and returns an error if that does not read back.
// The caller must see to it that no other guard runs on the same parts.
func Run(ctx context.Context, config Config) error {
	sheet, err := config.Node.Sheet()
	if err != nil {
		return err
	}
	d := &daemon{
		config: config, hardware: datasheet.Hardware{ID: config.ID, Sheet: sheet}, floors: floorFile{path: config.FloorFile, id: config.ID},
		events: make(chan func(clock.Time)), done: make(chan struct{}), failures: rate.Sometimes{Interval: failureGap},
	}
	defer close(d.done)
	d.trials = config.loadTrials()
	defer close(d.trials.changes)
	go d.saveTrials()
	config.Node.Floor = d.floors.load()
	if d.Guard, err = guard.New(config.Node, d.startWorkers()); err != nil {
		return err
	}
	d.ResumeTrials(d.trials.untested, len(d.trials.missing) > 0)
	if err := d.awaitFloor(guard.Guarding); err != nil {
		return err
	}
	listener, err := config.Listen()
	if err != nil {
		return err
	}
	go d.accept(listener)
	landed, _ := d.Read()
	config.Log.Info("guard ready", "mode", sheet.Mode, "floor", landed.Floor, "min", sheet.Min, "max", sheet.Max)
	d.runUntil(ctx.Done(), func() bool { return false })
	listener.Close()
	if config.Node.Watch {
		return nil
	}
	d.Stop()
	if err := d.awaitFloor(guard.Stopped); err != nil {
		return err
	}
	config.Log.Info("guard stopped, and the limits stay at the floor")
	return nil
}

// awaitFloor runs the guard until it has reached a state that needs the floor to have read back.
func (d *daemon) awaitFloor(state guard.State) error {
	timeout, cancel := context.WithTimeout(context.Background(), floorTimeout)
	defer cancel()
	if d.runUntil(timeout.Done(), func() bool { return d.State() == state }); d.State() != state {
		reason := cmp.Or(d.failure(d.config.Clock.Now()), errors.New("a part does not answer"))
		return fmt.Errorf("the floor was not in force after %v: %w", floorTimeout, reason)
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
		now := d.config.Clock.Now()
		if event != nil {
			event(now)
		}
		timer.Reset(d.Step(now).Sub(now))
		d.noteTrials()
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
		d.config.Log.Error("the node may draw more than its lease", "error", failure)
	case d.warned && d.State() == guard.Guarding:
		d.warned = false
		d.config.Log.Info("the node is within its lease again")
	case failure != nil:
		d.warnSeldom("a part does not obey", "error", failure)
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

// warnSeldom logs a failure that may go on. Any goroutine may call it.
func (d *daemon) warnSeldom(text string, args ...any) {
	d.failures.Do(func() { d.config.Log.Warn(text, args...) })
}
