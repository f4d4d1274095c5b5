package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

const (
	// redialGap is the time between two tries to reach a guard.
	redialGap = 100 * time.Millisecond
	// greetingTimeout is how long a guard may take over its first status.
	greetingTimeout = 2 * time.Second
)

// Follow calls run with a driver for the guard at path, until ctx ends or run fails. It waits for the guard, and
// ends run's context when the guard goes. A new guard has put the floor in force and may describe other
// hardware, so it gets a new call of run, and no agent has to carry a serial number over from one to the next.
func Follow(ctx context.Context, path string, log *slog.Logger, run func(context.Context, device.Driver) error) error {
	var logged string
	for {
		driver, err := Dial(ctx, path)
		if err == nil {
			err = run(driver.open, driver)
			lost := context.Cause(driver.open)
			driver.Close()
			if lost == nil {
				return err
			}
			err, logged = lost, ""
		}
		if ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			log.Warn("waiting for the guard", "socket", path, "error", err)
		}
		select {
		case <-time.After(redialGap):
		case <-ctx.Done():
			return nil
		}
	}
}

// Driver is a device.Driver that speaks to a guard.
type Driver struct {
	conn     Conn
	hardware datasheet.Hardware
	open     context.Context // it ends with the connection
	end      context.CancelCauseFunc
	sampled  clock.Time // of the last reading that Sample returned

	sending sync.Mutex
	sent    uint64

	mu      sync.Mutex
	status  Status
	changed chan struct{} // closed and replaced with each status
}

// Dial connects to a guard. The connection ends with ctx.
func Dial(ctx context.Context, path string) (*Driver, error) {
	conn, err := new(net.Dialer).DialContext(ctx, Network, path)
	if err != nil {
		return nil, fmt.Errorf("%w; check that wattlease-guard runs, and that this user is in its group", err)
	}
	d := &Driver{conn: Conn{Conn: conn}, changed: make(chan struct{})}
	d.open, d.end = context.WithCancelCause(ctx)
	context.AfterFunc(d.open, func() { conn.Close() })
	if err := d.greeting(); err != nil {
		d.Close()
		return nil, err
	}
	go d.receive()
	return d, nil
}

func (d *Driver) greeting() error {
	silent := time.AfterFunc(greetingTimeout, d.Close)
	defer silent.Stop()
	if err := d.conn.Receive(&d.status); err != nil {
		return fmt.Errorf("the guard did not answer: %w", err)
	}
	if d.hardware = d.status.Hardware; d.hardware.ID == 0 {
		return fmt.Errorf("the guard refused this agent: %s", d.status.Failure)
	}
	return d.hardware.Check()
}

func (d *Driver) receive() {
	for {
		var status Status
		if err := d.conn.Receive(&status); err != nil {
			d.end(fmt.Errorf("the guard has gone: %w", err))
			return
		}
		d.mu.Lock()
		close(d.changed)
		d.status, d.changed = status, make(chan struct{})
		d.mu.Unlock()
	}
}

// Close lets another agent in. The lease runs on.
func (d *Driver) Close() { d.end(net.ErrClosed) }

// await returns the first status that will do.
func (d *Driver) await(ctx context.Context, done func(Status) bool) (Status, error) {
	for d.open.Err() == nil {
		d.mu.Lock()
		status, changed := d.status, d.changed
		d.mu.Unlock()
		if done(status) {
			return status, nil
		}
		select {
		case <-changed:
		case <-d.open.Done():
		case <-ctx.Done():
			return Status{}, fmt.Errorf("waiting for the guard: %w", ctx.Err())
		}
	}
	return Status{}, context.Cause(d.open)
}

// ask sends a request, and returns the first status after it that will do.
func (d *Driver) ask(ctx context.Context, r Request, done func(Status) bool) (Status, error) {
	d.sending.Lock()
	deadline, _ := ctx.Deadline()
	err := errors.Join(d.conn.SetWriteDeadline(deadline), d.conn.Send(r))
	if err == nil {
		d.sent++
	}
	number := d.sent
	d.sending.Unlock()
	if err != nil {
		return Status{}, err
	}
	return d.await(ctx, func(s Status) bool { return s.Handled >= number && done(s) })
}

// Describe implements device.Driver.
func (d *Driver) Describe() datasheet.Hardware { return d.hardware }

// Sample implements device.Driver.
func (d *Driver) Sample(ctx context.Context) (device.Reading, error) {
	status, err := d.await(ctx, func(s Status) bool { return s.Reading.At > d.sampled })
	d.sampled = max(d.sampled, status.Reading.At)
	return status.Reading, err
}

// Write implements device.Driver. It returns as soon as the guard knows of a failure, so that a cut does not wait behind it.
func (d *Driver) Write(ctx context.Context, serial uint64, s device.Setting) error {
	status, err := d.ask(ctx, Request{Write, serial, s}, func(s Status) bool { return s.Serial >= serial || s.Failure != "" })
	if err == nil && status.Serial < serial {
		return errors.New(status.Failure)
	}
	return err
}

// Extend implements device.Driver.
func (d *Driver) Extend(ctx context.Context, serial uint64, s device.Setting) error {
	_, err := d.ask(ctx, Request{Extend, serial, s}, anyStatus)
	return err
}

// Read implements device.Driver. The guard reads the hardware back, and tells of each change unasked.
func (d *Driver) Read(ctx context.Context) (device.Setting, uint64, error) {
	status, err := d.await(ctx, anyStatus)
	return status.Setting, status.Serial, err
}

func anyStatus(Status) bool { return true }
