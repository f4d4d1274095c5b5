package thrift

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/water"
)

// A job's phase says what is known of it.
const (
	sensed = iota
	blind  // it has started, and no reading shows it yet
	idling // it is one node whose job has ended, and which may soon get another
	stray  // it is one node that has had no announced job here, or that runs one unannounced
	phases
)

// Levers are the choices that follow a forecast. Each is a number from 0 to 1, which a few signs move.
const (
	boldness = iota // which quantile of its demand the job wants
	margin          // added to that
	leeway          // how far that may be under its sustained demand
	rise            // how quickly the want follows upwards
	fall            // and downwards
	hope            // how far it may want more than it has drawn, once it has fallen
	keep            // the part of a normal job's share that it keeps, if its priority is low

	tilting   // how far a node's tilt counts in its want
	hastening // and in its share of too few watts

	raiseCost // the rest make the terms of a move
	cutCost
	lastRaise
	lastCut
	saving
	reserve
	patience
	crumb
	evening
	levers
)

// These guards override the networks, and one more is in termsOf.
const (
	// Every node wants leastWant, or an idle one could never show that it has work. restingWant is enough once its idle reading is known.
	leastWant, restingWant = 0.03, 0.01
	// A job that has been pinned for a lap at its want climbs by leastClimb, since its readings say nothing of its demand.
	// A node with no job that stays pinned wants unannounced at once, since `reuse` leaves time for only one guess.
	leastClimb, unannounced = 0.06, 0.9
	// A job that has drawn clearly less for so many laps, with no node pinned, wants little more than that. Its forecast may hope for much longer.
	likelyFallen, surelyFallen, fallenMargin = 0.65, 2, 0.04
)

// A job that another manager has served wants no less than it has, until it has been read for settlingIn laps.
const settlingIn = 0.6

// mostTilt is the most by which a node's share may differ from an equal one, as a part of that.
const mostTilt = 0.3

// job is the nodes of one job in one enclave, or one node that has none.
type job struct {
	key      uint64
	priority power.Priority
	members  []*Node
	began    clock.Time // 0 if that was under another manager
	followed bool       // its nodes have had another job here
	former   float32    // the demand of that

	whole estimate.Part // with the parts in other enclaves
	heard clock.Time

	past      past
	forecast  [forecasts]float32
	aim, want float32 // by this part's forecast alone, and as all parts agree
	terms     terms
}

// think renews the wants of the job's nodes, and the terms of their moves.
func (j *job) think(now clock.Time, e *Enclave) {
	if j.began == 0 && !j.past.known { // its nodes' settings may have become known only since
		j.begin()
	}
	v := j.look(now)
	j.past.note(&v, j.want, e)
	j.foresee(now, &v, e)
	pulls := j.pullLevers(now, &v, e)
	pulls[keep] *= j.restlessness(now, e)
	if j.began == 0 && j.key != 0 && j.past.read < settlingIn { // its first readings may be of a dip
		pulls[fall] = 0
	}
	if v.seen > 0 || !j.past.known && j.began != 0 {
		j.follow(&v, &pulls)
	}
	j.terms = termsOf(&pulls, &v, j.past.apart, e.shortage)
	for _, n := range j.members {
		if n.reading.fresh && v.seen > 0 && v.nodes > 1 {
			n.followTilt(now, &v, e)
		}
		n.publish(&pulls)
	}
}

// restlessness is 1 while the job is young or others come and go. Watts that leave a node take a lap to return, and the level
// would often have changed by then. It falls to 0 on a machine that stands still, so there the priorities are exact.
func (j *job) restlessness(now clock.Time, e *Enclave) float32 {
	return min(j.youth(now, e, 6)/2+10*e.turnover, 1)
}

const signs = 20

func (j *job) pullLevers(now clock.Time, v *view, e *Enclave) (pulls [levers]float32) {
	p, f, tier := &j.past, &j.forecast, float32(water.TierOf(j.priority))
	size := float32(math.Sqrt(float64(min(v.nodes/float32(max(e.machine.Nodes, e.nodes)), 1))))
	shown := [signs]float32{
		2*squash(f[q80]-f[q15], 0.1) - 1, 2*f[inStep] - 1, 3*f[ending] - 1, 2*squash(e.turnover, 0.15) - 0.5,
		j.youth(now, e, 1) - 0.5, 2*size - 1, 1 - tier, 2*v.pinned - 1,
		coarse(p.gap), 2*squash(p.stuck, 0.5) - 0.5, v.credit/2 - 1.5,
		2*squash(p.shareSwing, 0.1) - 0.7, fine(v.share - j.want), clamp(float32(e.machine.Level)-tier-1, -1, 1), coarse(p.usualShare - v.share),
		2*p.longPinned - 1, j.youth(now, e, 5) - 1, coarse(v.setting - 0.55), 2*squash(p.pinned, 0.1) - 1, 1.5*v.advanced - 0.5,
	}
	phase := sensed
	switch {
	case j.key == 0 && (!j.followed || p.known && max(p.longPeak, p.longPinned) > 0.05):
		phase = stray
	case j.key == 0:
		phase = idling
	case !p.known:
		phase = blind
	}
	for i := range pulls {
		pulls[i] = clamp(0.5+0.625*squash(trained.Phases[phase][i]+dot(trained.Links[i][:], shown[:]), 1), 0, 1)
	}
	return pulls
}

// follow moves the want towards the mean of all parts' aims. The others' have most likely just changed as this one's has.
func (j *job) follow(v *view, pulls *[levers]float32) {
	f := &j.forecast
	aim := f[q15] + 0.1*(pulls[margin]-0.5)
	for k := range q80 {
		aim += (f[k+1] - f[k]) * clamp(3*pulls[boldness]-float32(k), 0, 1)
	}
	aim = clamp(max(aim, f[sustained]-0.3*pulls[leeway]*pulls[leeway]), 0, 1)
	to, pace := v.aim+aim-j.aim, pulls[fall]
	if to > j.want {
		pace = pulls[rise]
	}
	want := toward(j.want, to, pace)
	if j.past.stuck > 1 {
		want = max(want, v.bound()+leastClimb)
	}
	if p := &j.past; p.fallen > surelyFallen {
		want = min(want, p.fallenTo+2*fallenMargin)
	} else if p.fallen > likelyFallen {
		want = min(want, p.fallenTo+fallenMargin+0.8*pulls[hope]*pulls[hope])
	}
	if j.key == 0 && v.pinned > 0.5 && j.past.pinned > 0.3 {
		want = max(want, unannounced)
	}
	j.aim, j.want = aim, clamp(want, 0, 1)
}

func (n *Node) publish(pulls *[levers]float32) {
	j, t := n.job, &n.traits
	want := clamp(j.want+2*pulls[tilting]*t.tilt, n.lowestWant(), 1)
	n.Want, n.Peak = n.watts(want), n.watts(clamp(j.forecast[q80]+t.tilt, want, 1))
	n.Extra = clamp(t.tilt*2*pulls[hastening]/max(j.forecast[q80], 0.3), -mostTilt, mostTilt)
	n.Keeps = pulls[keep] * is(j.priority == power.Low)
	if j.key != 0 && j.past.known {
		n.former = j.forecast[q55]
	}
}
