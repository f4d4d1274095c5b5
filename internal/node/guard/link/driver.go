package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

// greetingTimeout is how long a guard may take over its first status.
const greetingTimeout = 2 * time.Second

// Driver is a device.Driver that speaks to one run of a guard. Once that has ended, every call fails. The next
// guard starts at the floor, with new serial numbers and perhaps other hardware, so it needs a new run of the agent.
type Driver struct {
	conn     Conn
	hardware datasheet.Hardware
	open     context.Context // it ends with the connection
	end      context.CancelCauseFunc
	sampled  clock.Time // of the last reading that Sample returned

	sending chan struct{} // full while a request is being sent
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
	return Connect(ctx, conn)
}

// Connect is Dial for a connection that has been made already.
func Connect(ctx context.Context, conn net.Conn) (*Driver, error) {
	d := &Driver{conn: Conn{Conn: conn}, sending: make(chan struct{}, 1), changed: make(chan struct{})}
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
	var err error
	if d.status, err = d.nextStatus(); err != nil {
		return fmt.Errorf("the guard did not answer: %w", err)
	}
	if d.hardware = d.status.Hardware; d.hardware.ID == 0 {
		return fmt.Errorf("the guard refused this agent: %s", d.status.Failure)
	}
	return d.hardware.Check()
}

// nextStatus takes a part for idle unless the guard says otherwise. A guard runs until its node boots, so it may be too old to know.
func (d *Driver) nextStatus() (Status, error) {
	status := Status{Reading: device.Reading{Slack: true}}
	err := d.conn.Receive(&status)
	return status, err
}

func (d *Driver) receive() {
	for {
		status, err := d.nextStatus()
		if err != nil {
			d.end(fmt.Errorf("the guard has gone: %w", err))
			return
		}
		d.mu.Lock()
		close(d.changed)
		d.status, d.changed = status, make(chan struct{})
		d.mu.Unlock()
	}
}

// Open returns a context that ends with the connection.
func (d *Driver) Open() context.Context { return d.open }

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
	d.sending <- struct{}{}
	deadline, _ := ctx.Deadline()
	err := errors.Join(d.conn.SetWriteDeadline(deadline), d.conn.Send(r))
	if err == nil {
		d.sent++
	}
	number := d.sent
	<-d.sending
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
