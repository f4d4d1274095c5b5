package audit

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
)

const (
	// rampMemory is how long the sum of settings must stay down before it has to come back at the ramp's rate.
	rampMemory = 10 * second
	// rampStep is the share of the nodes' ranges by which the sum may be ahead of the ramp.
	rampStep = 0.02
)

// rampPeriod is an unbroken time under one rate.
type rampPeriod struct {
	interval
	rate power.Rate
}

// rampPeriods returns the times in which the ledger shows a ramp.
func (a *auditor) rampPeriods() (periods []rampPeriod) {
	present := rampPeriod{}
	for _, line := range a.revisions {
		if rate := power.Rate(line.Ramp); rate != present.rate {
			present.to = line.TimeUS
			periods, present = append(periods, present), rampPeriod{interval{line.TimeUS, a.end + 1}, rate}
		}
	}
	return slices.DeleteFunc(append(periods, present), func(p rampPeriod) bool { return p.rate == 0 })
}

// checkRamp checks the sum of all settings above their floors. It may pass its highest of any earlier
// rampMemory only by what the rate gives since that began, and by the step.
func (a *auditor) checkRamp() {
	periods := a.rampPeriods()
	if len(periods) == 0 {
		return
	}
	a.mu.Lock()
	a.promises[Ramp] = &Promise{OK: true, Violations: []Violation{}}
	a.mu.Unlock()
	sum := a.merge(a.perBatch(func(s *signal, _ int, rows []record.Row) {
		for row, tenure := range a.tenures(rows) {
			s.hold(a.leased(row, tenure), power.Watts(row.Cap-row.Floor))
		}
	})...)
	var ranges power.Watts
	for _, sheet := range a.sheets {
		ranges += sheet.Span()
	}
	step := power.Watts(rampStep * float64(ranges))
	for _, p := range periods {
		for _, e := range p.lead(sum).over(step, p.within(a.judged())) {
			e.certain = e.to-e.from > a.clockError
			a.violatedDuring(Ramp, e, "the machine", "the settings sum to as much as %v more than a ramp of %v allows", e.peak, p.rate)
		}
	}
}

// lead returns how far a sum is ahead of the ramp at each of its changes. The windows that bind are
// those that end just before a change, since any other would allow more than the same one a moment later.
func (p rampPeriod) lead(sum signal) (ahead signal) {
	type past struct {
		watts power.Watts
		until int64
	}
	highs := []past{{0, never}} // of the last rampMemory: each is lower than the one before it, and the last is the present
	risen := func(at int64) power.Watts { return power.Watts(float64(p.rate) * duration(at-p.from).Minutes()) }
	base := power.Max // what the ramp allows, less what it has risen by since the period began
	var watts, lead power.Watts
	for i, d := range sum {
		watts += d.watts
		if sum.lasts(i).empty() {
			continue
		}
		begin := d.at - rampMemory
		for highs[0].until <= begin {
			highs = highs[1:]
		}
		if begin >= p.from {
			base = min(base, highs[0].watts-risen(begin))
		}
		highs[len(highs)-1].until = d.at
		for len(highs) > 0 && highs[len(highs)-1].watts <= watts {
			highs = highs[:len(highs)-1]
		}
		highs = append(highs, past{watts, never})
		next := max(watts-base-risen(d.at), 0)
		ahead.add(d.at, next-lead)
		lead = next
	}
	return ahead
}
