package device

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

const (
	// callTimeout ends a driver's call, so that the next can be tried. It is shorter than a lease.
	// A device with no timer has twice as long as its sheet gives a write or a sample.
	callTimeout = 2 * time.Second
	// retryGap spaces the reads of a failing driver: sooner would acknowledge a write
	// sooner, and add to the load of hardware that is already in trouble.
	retryGap = 50 * time.Millisecond
)

// Events tells the host of driven devices what happens to them. Any goroutine calls it.
type Events interface {
	// Wake asks for a call of Rack.Advance.
	Wake()
	Failed(index int, err error)
}

// Drive returns a rack whose devices never block, whatever their drivers do. It makes
// the drivers' calls on other goroutines until ctx ends.
func Drive(ctx context.Context, drivers []Driver, events Events) (Rack, error) {
	r := &drivenRack{}
	for i, driver := range drivers {
		d := &driven{driver: driver, rack: r, index: i, events: events, hardware: driver.Describe()}
		if err := d.start(ctx); err != nil {
			return nil, err
		}
		r.devices = append(r.devices, d)
	}
	r.Now()
	return r, nil
}

type drivenRack struct {
	devices []*driven
	now     clock.Time
}

func (r *drivenRack) Now() clock.Time {
	r.now = clock.Uptime{}.Now()
	return r.now
}

func (r *drivenRack) Devices() []Device {
	devices := make([]Device, len(r.devices))
	for i, d := range r.devices {
		devices[i] = d
	}
	return devices
}

func (*drivenRack) Expect(int, cache.Part) {}
func (*drivenRack) ExpectReads(int)        {}

func (r *drivenRack) Advance(changed func(int, Change)) (clock.Time, error) {
	news := false
	for i, d := range r.devices {
		inForce, reading := d.lastRead.Load(), d.lastSample.Load()
		if inForce != d.inForce || reading != d.reading {
			d.inForce, d.reading, news = inForce, reading, true
			changed(i, Changed)
		}
	}
	// An agent counts a cut's settling from the time at which it first sees the cut. With
	// a time from before the cut landed, it would hand back watts that the node still draws.
	if news {
		r.Now()
	}
	return clock.Never, nil
}

type write struct {
	Setting
	serial uint64
}

// driven is a Device on a Driver. Each of the driver's methods has a goroutine.
type driven struct {
	driver   Driver
	hardware datasheet.Hardware
	rack     *drivenRack
	index    int
	events   Events

	writes, extensions mailbox[write]
	reads              mailbox[struct{}]
	lastRead           atomic.Pointer[write]
	lastSample         atomic.Pointer[Reading]

	// These belong to the lease loop.
	issued  uint64
	inForce *write
	reading *Reading
}

func (d *driven) start(ctx context.Context) error {
	if err := d.hardware.Check(); err != nil {
		return err
	}
	if err := d.withTimeout(ctx, d.readBack); err != nil {
		return fmt.Errorf("read the device: %w", err)
	}
	d.inForce, d.reading = d.lastRead.Load(), &Reading{}
	d.lastSample.Store(d.reading)
	d.issued = d.inForce.serial // any higher serial of an earlier agent never lands, so is never seen
	d.writes, d.extensions, d.reads = make(mailbox[write], 1), make(mailbox[write], 1), make(mailbox[struct{}], 1)

	go d.writes.serve(ctx, func(w write) { d.change(ctx, "write", d.driver.Write, w) })
	go d.extensions.serve(ctx, func(w write) { d.change(ctx, "extend", d.driver.Extend, w) })
	go d.reads.serve(ctx, func(struct{}) { d.retry(ctx, "read", d.readBack) })
	go func() {
		for ctx.Err() == nil {
			d.retry(ctx, "sample", d.sample)
		}
	}()
	return nil
}

// change makes a call that may change the setting even if it fails.
func (d *driven) change(ctx context.Context, name string, call func(context.Context, uint64, Setting) error, w write) {
	d.try(ctx, name, func(ctx context.Context) error { return call(ctx, w.serial, w.Setting) })
	d.reads.put(struct{}{})
}

// retry repeats a call until it succeeds.
func (d *driven) retry(ctx context.Context, name string, call func(context.Context) error) {
	for ctx.Err() == nil && !d.try(ctx, name, call) {
		select {
		case <-time.After(retryGap):
		case <-ctx.Done():
		}
	}
	d.events.Wake()
}

func (d *driven) try(ctx context.Context, name string, call func(context.Context) error) (ok bool) {
	err := d.withTimeout(ctx, call)
	if err != nil && ctx.Err() == nil {
		d.events.Failed(d.index, fmt.Errorf("%s: %w", name, err))
	}
	return err == nil
}

func (d *driven) withTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, max(callTimeout, 2*d.hardware.Write, 2*d.hardware.Sample))
	defer cancel()
	return call(ctx)
}

func (d *driven) readBack(ctx context.Context) error {
	s, serial, err := d.driver.Read(ctx)
	if err == nil {
		d.lastRead.Store(&write{s, serial})
	}
	return err
}

func (d *driven) sample(ctx context.Context) error {
	reading, err := d.driver.Sample(ctx)
	if err == nil {
		d.lastSample.Store(&reading)
	}
	return err
}

func (d *driven) Now() clock.Time              { return d.rack.now }
func (d *driven) Describe() datasheet.Hardware { return d.hardware }
func (d *driven) Sense() *Reading              { return d.reading }
func (d *driven) Read() (Setting, uint64)      { return d.inForce.Setting, d.inForce.serial }

func (d *driven) Write(s Setting) (uint64, error) {
	d.issued++
	d.writes.put(write{s, d.issued})
	return d.issued, nil
}

func (d *driven) Extend(serial uint64, s Setting) error {
	d.extensions.put(write{s, serial})
	return nil
}

// mailbox holds one item. A newer one replaces it, so that a sender never waits.
type mailbox[T any] chan T

func (m mailbox[T]) put(item T) {
	for {
		select {
		case m <- item:
			return
		case <-m:
		}
	}
}

func (m mailbox[T]) serve(ctx context.Context, handle func(T)) {
	for {
		select {
		case item := <-m:
			handle(item)
		case <-ctx.Done():
			return
		}
	}
}
