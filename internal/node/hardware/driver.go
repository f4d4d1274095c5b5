package hardware

import (
	"context"
	"os"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

// OpenDrivers opens the devices as Open does, behind calls that block for as long as the
// hardware takes. It keeps no settings file. release closes them.
func OpenDrivers(dir string, nodes []Node) (drivers []device.Driver, release func(), err error) {
	var opened []*driver
	release = func() {
		for _, d := range opened {
			d.close()
		}
	}
	for _, node := range nodes {
		rack, err := openInStepWith(nodes[0].Name, Config{Dir: dir, Nodes: []Node{node}})
		if err != nil {
			release()
			return nil, nil, err
		}
		d := &driver{hardware: rack.devices[0].Describe(), device: rack.devices[0]}
		opened, drivers = append(opened, d), append(drivers, d)
	}
	return drivers, release, nil
}

// driver is a rack of one device, as a device.Driver.
type driver struct {
	hardware datasheet.Hardware

	mu      sync.Mutex
	device  *Device    // nil once closed
	sampled clock.Time // of the last sample returned
}

func (d *driver) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.device != nil {
		d.device.rack.Close()
		d.device = nil
	}
}

// use calls f between two advances of the device.
func (d *driver) use(f func(*Device) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.device == nil {
		return os.ErrClosed
	}
	rack := d.device.rack
	rack.Now()
	_, _ = rack.Advance(func(int, device.Change) {}) // only a settings file makes it fail
	err := f(d.device)
	_, _ = rack.Advance(func(int, device.Change) {})
	return err
}

// await sleeps for as long as left says, until that is no time.
func (d *driver) await(ctx context.Context, left func(*Device) time.Duration) error {
	for {
		var wait time.Duration
		if err := d.use(func(dev *Device) error { wait = left(dev); return nil }); err != nil || wait <= 0 {
			return err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *driver) Describe() datasheet.Hardware { return d.hardware }

func (d *driver) Sample(ctx context.Context) (reading device.Reading, err error) {
	err = d.await(ctx, func(dev *Device) time.Duration {
		if reading = *dev.Sense(); dev.sampled == d.sampled {
			return max(dev.rack.sampling.Sub(dev.rack.now), 1)
		}
		d.sampled = dev.sampled
		return 0
	})
	return reading, err
}

func (d *driver) Write(ctx context.Context, serial uint64, s device.Setting) error {
	if err := d.use(func(dev *Device) error { return dev.writeAs(serial, s) }); err != nil {
		return err
	}
	return d.await(ctx, func(dev *Device) time.Duration {
		if due := dev.model.Due(); due != clock.Never {
			return due.Sub(dev.rack.now)
		}
		return 0
	})
}

func (d *driver) Extend(_ context.Context, serial uint64, s device.Setting) error {
	return d.use(func(dev *Device) error { return dev.Extend(serial, s) })
}

func (d *driver) Read(context.Context) (s device.Setting, serial uint64, err error) {
	err = d.use(func(dev *Device) error {
		s, serial = dev.Read()
		return nil
	})
	return s, serial, err
}
