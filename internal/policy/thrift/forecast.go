package thrift

import "wattlease/internal/base/clock"

// These are the outputs of a job's network. They are of the time from 6 to 26 s ahead on a redfish device, in which a move counts.
const (
	q15 = iota // quantiles of its demand
	q35
	q55
	q80
	sustained // a high quantile of its lowest demand in the next 12 s, which is what `reuse` may owe it
	inStep    // the odds that it is synchronous
	ending    // and that it ends
	expected  // its mean demand, which only helps the training
	forecasts
)

// The networks' outputs come in these units.
const forecastUnit, tiltUnit = 0.25, 0.03

// foresee runs the job's network, which is also shown its last answers.
func (j *job) foresee(now clock.Time, v *view, e *Enclave) {
	p, f, bound, had := &j.past, &j.forecast, v.bound(), is(j.forecast[q80] > 0)
	in := [jobInputs]float32{
		3*v.draw - 1.5, fine(v.slack), coarse(v.slack), 2*v.pinned - 1, squash(v.pinned, 0.1), 2*p.pinned - 1, 2*p.longPinned - 1, squash(p.longPinned, 0.05),
		1 - v.seen, fine(v.setting - bound), coarse(v.setting - bound), coarse(p.quick - v.draw), fine(p.quick - v.draw), coarse(p.slow - v.draw),
		coarse(p.peak - v.draw), coarse(p.longPeak - p.peak), coarse(p.trough - v.draw), fine(p.swing), coarse(p.swing), coarse(p.pinnedAt - v.draw), coarse(p.freeAt - v.draw),
		fine(v.scatter), coarse(v.scatter), fine(v.persistence), coarse(v.top), fine(v.top - v.slack), coarse(v.bottom),
		2 * squash(p.trend, 0.01), 2 * squash(p.stuck, 0.5), 2*squash(p.sinceDip, 1) - 1, 2 * squash(p.inDip, 0.7), coarse(p.freeAt - bound),
		j.youth(now, e, 0.4), j.youth(now, e, 1.5), j.youth(now, e, 5), is(j.key == 0), is(j.followed), is(!p.known), 1 / v.nodes, 2 * squash(e.turnover, 0.15),
		had * coarse(f[q15]-v.draw), had * coarse(f[q35]-v.draw), had * fine(f[q35]-v.draw), had * coarse(f[q55]-v.draw),
		had * coarse(f[q80]-v.draw), had * coarse(f[sustained]-v.draw), had * (2*f[inStep] - 1), had,
		e.familiar * coarse(e.usual-v.draw), e.familiar * (2*squash(e.variety, 0.1) - 1), e.familiar, coarse(j.former - v.draw),
	}
	runNetwork(trained.Job[:], jobUnits, in[:], f[:])
	for k := range f {
		if k == inStep || k == ending {
			f[k] = clamp(f[k], 0, 1)
		} else {
			f[k] = clamp(v.draw+forecastUnit*f[k], 0.001, 1)
		}
	}
}

// youth is 2 for a new job, and 1 after so many laps.
func (j *job) youth(now clock.Time, e *Enclave, laps float32) float32 {
	if j.began == 0 {
		return 0
	}
	age := float32(now.Sub(j.began)) / float32(e.lap) / laps
	return 2 / (1 + age*age)
}

// followTilt runs the node's network on a new reading. A parallel job runs at the pace of its slowest node, which is the one that waits least.
func (n *Node) followTilt(now clock.Time, v *view, e *Enclave) {
	r, j, t := &n.reading, n.job, &n.traits
	lead := r.draw - v.draw
	in := [nodeInputs]float32{
		fine(lead - t.tilt), coarse(lead), fine(r.bound - r.draw), 2*is(r.pinned) - 1, 2 * squash(r.bound-v.bound(), 0.1), 15 * t.tilt, 30 * t.doubt, 2*v.pinned - 1,
		fine(v.slack), fine(v.scatter), fine(j.past.swing), fine(t.lead), 3 * t.oftener, fine(t.top - v.draw - v.top), fine(t.bottom - v.draw - v.bottom),
		2*j.forecast[inStep] - 1, coarse(j.forecast[q80] - v.draw), fine(v.persistence), 1 / v.nodes, j.youth(now, e, 1.5),
	}
	var out [nodeOutputs]float32
	runNetwork(trained.Node[:], nodeUnits, in[:], out[:])
	t.tilt, t.doubt = clamp(t.tilt+tiltUnit*out[0], -0.25, 0.25), clamp(tiltUnit*out[1], 0, 0.1)
	t.lead, t.oftener, r.fresh = toward(t.lead, lead, 0.15), toward(t.oftener, is(r.pinned)-v.pinned, 0.15), false
}
