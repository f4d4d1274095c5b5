package sim

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// FirstPartSeed and the seeds after it, up to FirstCopySeed, make every node of several parts behind the production guard.
const FirstPartSeed = 480_000_000_000

func isPartSeed(seed uint64) bool { return FirstPartSeed <= seed && seed < FirstCopySeed }

var (
	packageDevice = datasheet.Device{
		Timing: datasheet.Timing{Write: 5 * time.Millisecond, Settle: 100 * time.Millisecond, Sample: 100 * time.Millisecond, Window: 100 * time.Millisecond},
		Sensor: datasheet.Sensor{Error: 0.005},
	}
	gpuDevice = datasheet.Device{
		Timing: datasheet.Timing{Write: 40 * time.Millisecond, Settle: 300 * time.Millisecond, Sample: 100 * time.Millisecond, Window: 500 * time.Millisecond},
		Sensor: datasheet.Sensor{Error: 0.005, Flag: true},
	}
)

func withParts(draw func(*world) layout) func(*world) layout {
	return func(w *world) layout {
		l := draw(w)
		for range 2 + w.rng.IntN(3) {
			l.partDevices = append(l.partDevices, pick(w, packageDevice, gpuDevice))
		}
		whole, err := guardConfig(usualRange, l.partDevices).Sheet()
		if err != nil {
			panic(err) // those two devices make a node in any mix
		}
		l.genesis.Device, w.partDevices = whole.Device, l.partDevices
		for i := range l.sheets {
			l.sheets[i].Device = whole.Device
		}
		for i := range l.genesis.Types {
			l.genesis.Types[i].Device = whole.Device
		}
		return l
	}
}

// spoilPart breaks one part of a node, and mends it later.
func (s *storm) spoilPart(n *node) {
	if !s.hasHoldInForce(n) || slices.ContainsFunc(n.guard.parts, func(p *part) bool { return p.fault != sound }) {
		return
	}
	index := s.rng.IntN(len(n.guard.parts))
	p := n.guard.parts[index]
	p.fault, n.hasHung = pick(s.world, refusesWrites, ignoresWrites, failsReadBack, answersLate, hasNoSensor, hasSilentMeter), true
	n.wasFaulty = true
	s.note("part %d of %s %s", index, n, p.fault)
	s.lasting(s.longDuration(), func() {
		s.note("part %d of %s is mended", index, n)
		p.fault = sound
	})
}

// addParts takes in what a node's parts really add up to. What neither its writes nor its reserved floor explain must be in its enclave's line.
func (p *potential) addParts(n *watchedNode, sum, reserved power.Watts) {
	if sum > p.setting {
		p.setting, p.headroom, p.enclave = sum, max(p.headroom, sum-max(p.floor, reserved)), cmp.Or(p.enclave, n.guard.lender)
	}
}
