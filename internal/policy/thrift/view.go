package thrift

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/wire"
)

// view is a job at one beat.
type view struct {
	// These cover all its enclaves. The first three are the means of the nodes that have readings.
	draw, slack, pinned float32
	seen                float32 // the share of its nodes that have readings
	aim, nodes          float32

	// These are means in this enclave.
	setting, share, credit float32
	advanced               float32 // how far its budgets still repay their advances
	scatter, persistence   float32 // how far its nodes' draws differ, and how far those differences last
	top, bottom            float32 // its nodes' recent extremes, less its draw
	uneven                 float32 // how far the moves to their shares differ
}

func (v *view) bound() float32 { return v.draw + v.slack }

// part returns the enclave's part of the job. A node with no reading counts as drawing nothing.
func (j *job) part(now clock.Time) estimate.Part {
	p, each := estimate.Part{Nodes: len(j.members), Want: j.aim, Top: j.aim}, 1/float32(len(j.members))
	for _, n := range j.members {
		if r := &n.reading; n.isSeen(now) {
			p.Draw, p.Slack, p.Pinned = p.Draw+each*r.draw, p.Slack+each*(r.bound-r.draw), p.Pinned+each*is(r.pinned)
			p.Lag = max(p.Lag, is(r.pinned && r.bound < n.part(n.Share)-farBehind)*(1-r.bound))
		} else {
			p.Unseen += each
		}
	}
	return p
}

// farBehind is how far a straggler is under its share, and under the mean bound of its job.
const farBehind = 0.15

// waitsForStragglers reports whether the job's readings say nothing of its demand. While one node awaits its
// raise, thousands may wait for it at their barriers. If those were cut for drawing little, each would then hold up the others.
func waitsForStragglers(all *estimate.Part) bool {
	seen := 1 - all.Unseen
	return 2*all.Pinned < seen && all.Draw+all.Slack > seen*(1-all.Lag+farBehind)
}

func (j *job) look(now clock.Time) (v view) {
	all := j.whole
	if now.Sub(j.heard) >= wire.JobPartLife || all.Nodes == 0 {
		all = j.part(now)
	}
	v.aim, v.nodes = all.Want, float32(all.Nodes)
	if v.seen = 1 - all.Unseen; v.seen > 0.02 && !waitsForStragglers(&all) {
		v.draw, v.slack, v.pinned = all.Draw/v.seen, all.Slack/v.seen, min(all.Pinned/v.seen, 1)
	} else {
		v.seen, v.draw = 0, j.want
	}
	each, seen := 1/float32(len(j.members)), float32(0)
	for _, n := range j.members {
		v.setting, v.share, v.credit = v.setting+each*n.part(n.Setting), v.share+each*n.part(n.Share), v.credit+each*n.Budget.wealth(now)
		v.advanced += each * n.Budget.advanced(now)
		if t := &n.traits; v.seen > 0 && n.isSeen(now) {
			seen, v.scatter, v.persistence = seen+1, v.scatter+abs(n.reading.draw-v.draw), v.persistence+abs(t.lead)
			v.top, v.bottom = v.top+t.top-v.draw, v.bottom+t.bottom-v.draw
		}
	}
	seen = max(seen, 1)
	v.scatter, v.persistence, v.top, v.bottom = v.scatter/seen, v.persistence/seen, v.top/seen, v.bottom/seen
	for _, n := range j.members {
		v.uneven += each * abs(n.part(n.Share)-n.part(n.Setting)-v.share+v.setting)
	}
	return v
}

// past sums up a job's earlier views.
type past struct {
	known                  bool    // it has had a reading
	read                   float32 // for how many laps
	last, quick, slow      float32 // its draw, and two running means
	peak, longPeak, trough float32
	swing, trend           float32 // how far its draw moves in a beat, and which way
	sinceDip, inDip        float32 // in laps; one of them is 0
	fallen, fallenTo       float32 // for how many laps it has dipped with no node pinned, and its highest draw since the way down
	pinned, longPinned     float32
	pinnedAt, freeAt       float32 // its bound when it last was pinned, and its highest recent draw when it was not
	stuck                  float32 // for how many laps it has been pinned at its want

	usualShare, shareSwing float32
	gap                    float32 // how far its shares have lately been above its settings
	apart                  float32 // for how many laps those have been farApart
}

func (p *past) note(v *view, want float32, e *Enclave) {
	if !p.known {
		p.last, p.quick, p.slow, p.peak, p.longPeak, p.trough, p.pinned, p.longPinned = v.draw, v.draw, v.draw, v.draw, v.draw, v.draw, v.pinned, v.pinned
	}
	dips := v.draw < p.longPeak-0.15
	p.sinceDip, p.inDip = (p.sinceDip+e.laps())*is(!dips), (p.inDip+e.laps())*is(dips)
	p.fallen = (p.fallen + e.laps()) * is(dips && v.pinned < 0.005)
	p.fallenTo = max(v.draw, p.fallenTo*is(p.fallen > 0.3))
	if v.seen > 0 {
		p.noteReadings(v, e)
	}
	p.stuck = (p.stuck + e.laps()) * is(v.pinned > 0.9 && want < v.bound()+2*leastClimb)
	p.shareSwing, p.usualShare = toward(p.shareSwing, abs(v.share-p.usualShare), e.over(2)), toward(p.usualShare, v.share, e.over(2))
	p.gap, p.apart = toward(p.gap, v.share-v.setting, e.over(0.7)), (p.apart+e.laps())*is(abs(v.share-v.setting)+v.uneven > farApart)
}

func (p *past) noteReadings(v *view, e *Enclave) {
	p.read += e.laps()
	p.trend = toward(p.trend, clamp(v.draw-p.last, -0.03, 0.03)*(1-v.pinned), e.over(0.7))
	p.known, p.swing, p.last = true, toward(p.swing, abs(v.draw-p.last), e.over(1)), v.draw
	p.quick, p.slow = toward(p.quick, v.draw, e.over(0.4)), toward(p.slow, v.draw, e.over(2))
	p.peak, p.longPeak = max(toward(p.peak, v.draw, e.over(1.5)), v.draw), max(toward(p.longPeak, v.draw, e.over(6)), v.draw)
	p.trough = min(toward(p.trough, v.draw, e.over(2)), v.draw)
	p.pinned, p.longPinned = toward(p.pinned, v.pinned, e.over(0.4)), toward(p.longPinned, v.pinned, e.over(2))
	p.pinnedAt = toward(p.pinnedAt, v.bound(), v.pinned*v.pinned)
	p.freeAt = max(toward(p.freeAt, v.draw, e.over(6)), toward(p.freeAt, v.draw, (1-v.pinned)*(1-v.pinned)))
}
