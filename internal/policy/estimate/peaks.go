package estimate

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
)

// peaks finds the setting that a demand needs if it swings within the sensor's window. No single mean shows that
// such peaks are clipped, but the mean of a clipped swing rises with the setting, and that of a steady demand does not.
//
// So a search measures the draw under a low setting and a high one. The difference says where between the two the
// peaks are, or that it must go on up or down. The node then holds that setting, and measures again in each cycle of probes.
type peaks struct {
	sheet   datasheet.Sheet
	ratchet ratchet
	// unproven is true until a job's first level has been read. One that is read just under the setting may be clipped already.
	// On a slow device a search of each such level would take most of the time that the promise of reuse allows.
	unproven  bool
	atSetting time.Duration // for how long every reading has been at the highest setting in its window
	search
}

// search is the zero value while there is none.
type search struct {
	stage     stage
	want      float64
	held      float64 // the want that it last held
	found     bool    // the draw has risen with the setting
	width     float64 // between the two settings that are compared
	low, high point

	// Each stage takes the means of a round of readings, once its want has had time to take effect.
	from  clock.Time
	sum   point
	count int
}

type stage uint8

const (
	watching   stage = iota // there is no search
	checking                // whether a fall lasts, which measures low
	lowering                // to measure low, before high
	raising                 // to measure high
	descending              // to measure low, when high is known
	holding
)

func newPeaks(sheet datasheet.Sheet, unproven bool) peaks {
	return peaks{sheet: sheet, ratchet: ratchet{sheet: sheet}, unproven: unproven && roundTrip(sheet.Timing) < slowHandOver}
}

// observe takes in a reading. newCycle says that a cycle of probes has begun, and measured that the node's level is no guess.
func (p *peaks) observe(r reading, newCycle, measured bool) {
	if p.sheet.Flag || p.sheet.Window == 0 { // a clipped peak shows as a pinned reading
		return
	}
	if p.atSetting += p.sheet.Sample; r.watts < r.highest-clearance(r.highest, p.sheet.Sensor) {
		p.atSetting = 0
	}
	noDips := p.atSetting > max(p.sheet.Sample, smoothing)
	heldLow := p.ratchet.unclipped.watts-r.watts > 1.5*p.ratchet.leastFall()
	dipped := p.low.watts-r.watts > max(p.low.setting-r.setting, 0)+mostRatchet*float64(p.sheet.Span())
	switch {
	case dipped: // no setting did that
		p.end()
	case noDips && (p.stage > checking || heldLow): // the readings show the throttling, so the level can follow it
		p.end()
	case p.stage == watching && !measured: // the demand may have changed unseen
		p.end()
	case p.stage == watching:
		p.watch(r)
	case p.stage == holding && newCycle:
		p.width = p.leastWidth()
		p.begin(r.at, lowering, min(p.want, r.highest)-p.width/2)
	case p.counts(r):
		p.sum, p.count = point{p.sum.watts + r.watts, p.sum.setting + r.setting}, p.count+1
		if p.count >= max(int(peakRound/p.sheet.Sample), 2) {
			p.endRound(r.at, point{p.sum.watts / float64(p.count), p.sum.setting / float64(p.count)})
		}
	}
}

// counts reports whether a reading belongs to the round. A want that waits for room gets half a round trip more to take effect.
func (p *peaks) counts(r reading) bool {
	arrived := max(r.highest-p.want, p.want-r.setting) < p.leastWidth()/4
	return r.at >= p.from && (arrived || p.count > 0 || r.at >= p.from.Add(roundTrip(p.sheet.Timing)/2))
}

func (p *peaks) leastWidth() float64 { return peakWidth * float64(p.sheet.Span()) }

// watch starts a search if the peaks may be clipped.
func (p *peaks) watch(r reading) {
	if p.unproven && !r.pinned {
		if p.unproven = r.highest-r.watts < p.leastWidth() && r.highest < float64(p.sheet.Max); p.unproven {
			p.begin(r.at, checking, r.highest)
			return
		}
	}
	// A node that has drawn one setting all the time has no dips, so that setting cannot explain a later fall.
	if p.atSetting >= smoothing && r.highest-r.setting < clearance(r.highest, p.sheet.Sensor) && !p.unproven {
		p.ratchet.restart(r)
	} else if p.ratchet.observe(r, p.atSetting > 0) {
		p.begin(r.at, checking, r.setting)
	}
}

func (p *peaks) begin(now clock.Time, s stage, want float64) {
	p.want = min(max(want, float64(p.sheet.Min)), float64(p.sheet.Max))
	p.from, p.sum, p.count = now, point{}, 0
	if s == checking {
		p.low = p.ratchet.recent // until it is measured
	}
	if s != checking && (s != holding || p.stage != holding) {
		p.from = now.Add(handOver(p.sheet.Timing) + p.sheet.Window)
	}
	if p.stage = s; s == holding {
		p.held = p.want
	}
}

func (p *peaks) end() {
	p.unproven = p.unproven && p.stage == watching
	p.search, p.ratchet.unclipped = search{}, point{}
}

func (p *peaks) endRound(now clock.Time, mean point) {
	fell := p.stage == holding && p.high.watts-mean.watts > max(p.high.setting-mean.setting, 0)+p.leastWidth()
	// A node that was held far under its want, as during a move, would go on to ask for little more than it had.
	starved := p.stage == checking && mean.setting < p.want-p.leastWidth()
	switch {
	case fell, starved, p.stage != raising && !mean.mayBeClipped(p.sheet.Range):
		p.end()
	case p.stage == checking && p.unproven:
		p.low, p.width = mean, p.leastWidth()
		p.begin(now, raising, mean.setting+p.width)
	case p.stage == checking && p.ratchet.lasted(mean):
		p.low, p.width = mean, (p.ratchet.unclipped.watts-mean.watts)/usualDuty
		p.begin(now, raising, mean.setting+p.width)
	case p.stage == checking:
		p.end()
	case p.stage == lowering:
		p.low = mean
		p.begin(now, raising, p.want+p.width)
	case p.stage == raising:
		p.high = mean
		p.compare(now)
	case p.stage == descending:
		p.low = mean
		p.compare(now)
	default:
		p.begin(now, holding, p.want)
	}
}

// compare chooses the next want from the draws under the two settings.
func (p *peaks) compare(now clock.Time) {
	apart := p.high.setting - p.low.setting
	// Peaks that take usualDuty of the time would reach this part of the way from the low setting to the high.
	reach := (p.high.watts - p.low.watts) / usualDuty / max(apart, 1)
	obeyed := apart >= p.leastWidth()/4 // or the sharing has set the node, whatever it wanted
	switch {
	case !obeyed && p.found:
		p.begin(now, holding, max(p.want-p.width/2, p.held))
	case !obeyed:
		p.end()
	case math.Abs(reach-0.5) > wildReach, !p.found && reach < firstReach:
		p.ratchet.movedAlone(vainGrowth * max(p.ratchet.unclipped.watts-p.low.watts, p.ratchet.leastFall()))
		p.end()
	case reach > wholeReach:
		p.found = true
		p.ascend(now, p.low.setting+reach*apart)
	case reach < noReach:
		p.descend(now)
	default:
		p.found = true
		p.begin(now, holding, p.low.setting+reach*apart)
	}
}

// ascend follows a comparison in which the high setting may have clipped the peaks too, which are at least at peak.
func (p *peaks) ascend(now clock.Time, peak float64) {
	switch {
	case p.stage == descending: // the high setting is known to be enough
		p.begin(now, holding, min(peak, p.high.setting))
	case p.high.setting < p.want-p.width/4 || p.want >= float64(p.sheet.Max): // there is no more to be had
		p.begin(now, holding, max(p.want, p.held))
	default:
		p.low, p.width = p.high, max(p.width, p.leastWidth())
		p.begin(now, raising, p.high.setting+p.width)
	}
}

// descend follows a comparison in which the low setting clipped nothing.
func (p *peaks) descend(now clock.Time) {
	if p.low.setting-p.low.watts < p.leastWidth()/2 { // no peaks are left
		p.end()
		return
	}
	if p.width = p.leastWidth(); p.stage == descending {
		p.width *= 2
	}
	p.high, p.held = p.low, 0
	p.begin(now, descending, max(p.low.setting-p.width, p.low.watts))
}
