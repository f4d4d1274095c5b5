package estimate

import (
	"hash/crc32"
	"math"
	"time"

	"wattlease/internal/protocol/wire"
)

const (
	// On a tight machine, an idle node that is too slow for a cycle waits this many times longer between probes.
	// Each has its own factor, since there are not watts enough for all to probe at once.
	leastTightGaps, mostTightGaps = 3, 10
	// A node with no job that has been pinned just above its lowest setting for pinnedLowFor goes down to it for a while.
	pinnedLowFor = 5 * time.Second
)

// SetScarcity takes in what a grant says of whether watts are scarce.
func (g *Gauge) SetScarcity(grant *wire.Grant) {
	g.cycle.scarce, g.cycle.tight = grant.Scarce, grant.Tight
	if grant.Tight {
		g.cycle.turn = float64(crc32.ChecksumIEEE([]byte(grant.Node))) / math.MaxUint32
	}
}

// yields reports whether the node should now ask for no more than it is sure to use. Even a steady node leaves
// a few watts unused. Where they are scarce, those of thousands could otherwise keep a small job at its floor for good.
func (g *Gauge) yields(r reading) bool {
	p := &g.phases
	// A node that follows its noise would ratchet down, so it yields only at the end of each cycle.
	if !g.cycle.scarce || p.noise.trackable(g.sheet.Device) && !g.cycle.resting(r.at) {
		return false
	}
	steady := p.level.measured && !p.dipping && !p.remembered
	// A probe goes on. With slow writes it would otherwise be cut short in every cycle, and never show a rise.
	return steady && !p.level.probe.on && r.setting >= p.level.mean-p.step()
}

func (g *Gauge) surelyUsed(r reading, tracking bool) float64 {
	// A few watts too many in the level of each idle node add up to all that a small job could have.
	if g.cycle.resting(r.at) && g.seemsIdle() {
		return float64(g.sheet.Min)
	}
	if tracking {
		return min(r.watts, r.setting)
	}
	return g.lowestDemand()*(1-min(g.sheet.Error/3, mostYielded)) - 1
}

// scarceProbeGap is the longest that the promise of reuse lets a node with no cycle be pinned before it probes. On a tight machine
// the probes of idle nodes would still take half of the headroom, to look for jobs that nobody has announced.
func (g *Gauge) scarceProbeGap() time.Duration {
	gap := riseServed - handOver(g.sheet.Timing) - g.sheet.Write
	if g.cycle.tight && g.seemsIdle() {
		return time.Duration(float64(gap) * (leastTightGaps + g.cycle.turn*(mostTightGaps-leastTightGaps)))
	}
	return gap
}

// seemsIdle reports whether the node has no job, and has drawn nothing that its sensor could tell from its lowest setting.
func (g *Gauge) seemsIdle() bool {
	doubt := 2 * (g.sheet.Bias + g.sheet.Error)
	return g.belief.Job == 0 && g.phases.level.known() <= float64(g.sheet.Min)*(1+doubt)
}

// mayIdleUnseen reports whether the node should ask for its lowest setting, to learn its sensor's gain. With a sensor that reads
// 1% high, an idle node that gets 15 W above its floor seems throttled, and would share the headroom with real jobs for good.
func (g *Gauge) mayIdleUnseen() bool {
	neverMeasured := !g.phases.level.measured && g.phases.low == 0
	if !neverMeasured || g.sheet.Flag || g.gain.atLowest >= gainReadings || !g.seemsIdle() {
		return false
	}
	// It tries again now and then, in case the lower setting did not come.
	pinnedFor := time.Duration(g.pinned) * g.sheet.Sample % gainTrusted
	return pinnedFor >= pinnedLowFor && pinnedFor < pinnedLowFor+g.sheet.Write+g.sheet.Settle+g.sheet.Window+gainReadings*g.sheet.Sample
}
