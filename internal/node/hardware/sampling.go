package hardware

import (
	"sync/atomic"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

// sampler times a device's samples. A rack has them side by side, so one that repeats the last needs nothing else from memory.
type sampler struct {
	period  time.Duration
	sampled clock.Time // when the last was taken
	steady  clock.Time // before then, the next repeats it

	hold      *atomic.Uint64 // in the device's registers
	held      power.Watts    // as last read there
	hungUntil clock.Time     // as last seen
}

// sample takes the newest sample that is due of each device.
func (r *Rack) sample(changed func(index int, what device.Change)) {
	for i := range r.samplers { // in a loop of their own, these reads wait for memory together
		cache.Warm(r.samplers[i].hold)
	}
	r.sampling, r.unsteady = clock.Never, r.unsteady[:0]
	for i := range r.samplers {
		s := &r.samplers[i]
		if until := r.config.HungUntil(i); until != s.hungUntil {
			s.hungUntil = until
			r.devices[i].wake()
			changed(i, device.Changed)
		}
		switch next := s.sampled.Add(s.period); {
		case r.now < next:
		case next < s.steady && r.now < next.Add(s.period) && power.Watts(s.hold.Load()) == s.held:
			s.sampled = next
			changed(i, device.Repeated)
		default:
			r.unsteady = append(r.unsteady, i)
			continue
		}
		r.sampling = min(r.sampling, s.sampled.Add(s.period))
	}
	for i := range cache.Ahead(r.unsteady, r.expectSample) {
		changed(i, r.devices[i].refresh())
		r.sampling = min(r.sampling, r.samplers[i].sampled.Add(r.samplers[i].period))
	}
}

func (r *Rack) expectSample(index int, part cache.Part) {
	if d := r.devices[index]; part == cache.Value {
		cache.Warm(&d.front)
		d.model.WarmSensor()
	} else {
		d.model.Warm()
	}
}

// refresh has the model work out the newest sample that is due.
func (d *Device) refresh() device.Change {
	s, now := &d.rack.samplers[d.index], d.rack.now
	d.catchUp()
	expected := d.sample
	expected.Repeat(s.period)
	s.sampled, s.held = now-(now-s.sampled)%clock.Time(s.period), power.Watts(s.hold.Load())
	d.model.Hold(s.held)
	d.sampled, d.sample, s.steady = s.sampled, d.model.Sample(s.sampled), d.model.SteadyUntil(s.sampled)
	if d.sample == expected {
		return device.Repeated
	}
	return device.Sampled
}

// catchUp brings the device's sample up to the sampler's last.
func (d *Device) catchUp() {
	if last := d.rack.samplers[d.index].sampled; last > d.sampled {
		d.sample.Repeat(last.Sub(d.sampled))
		d.sampled = last
	}
}
