package thrift

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/protocol/water"
)

// Every node wants leastWant, or an idle one could never show that it has work. restingWant is enough once its idle reading is known.
const leastWant, restingWant = 0.03, 0.01

// mostExtra is the most by which a node's share may differ from an equal one, as a part of that.
const mostExtra = 0.3

const (
	// A new job is expected to need prior. Until it has been read, it wants inherits of what its nodes' last jobs needed.
	prior, inherits = 0.8, 0.9
	// On nodes that have had none, and have less than bare, it wants blindWant. Any job needs more than they have, so the cuts need not wait for a reading.
	bare, blindWant = 0.12, 0.6
	// A job needs leastMargin more than it draws, and marginScatters times its scatter, up to mostScattered.
	leastMargin, marginScatters, mostScattered = 0.014, 2.5, 0.008
	// A guess goes so far to the top of the range. For a job of largeJob of the machine or more, it goes poorDoubt less far if those that pay have nothing.
	boldness, largeJob, poorDoubt = 0.7, 0.16, 0.9
	// A smaller job is guessed to need smallGuess at least. What it may then lack is less than `reuse` allows a job.
	// A single node waits for no other, so loneGuess will do for one that is under loneSize of the machine.
	smallGuess, loneGuess, loneSize = 0.92, 0.86, 0.08
	// A job counts its own tier as this poor while that is being filled, since all below have nothing then. In a beat, poverty goes povertyGain of the way.
	ownPoverty, povertyGain = 0.6, 0.5
	// A job whose need varies aims so far above what those that pay get.
	aboveEqual = 0.25
	// In a beat, a part goes so far towards its whole job's aim, but stays within mostApart of its own.
	agreement, mostApart = 0.1, 0.12

	// A low job keeps a part of a normal job's share, for the next jobs on its nodes: keepPerTurnover times the enclave's turnover, up to mostKept.
	// While it is young it also keeps lowStock of the ranges of all the machine's nodes, against the others' first guesses.
	keepPerTurnover, mostKept, lowStock = 10, 0.42, 0.035
	// A node whose job has ended keeps all its watts for idleBeats, and its stock while it is young.
	idleBeats, youngBeats = 6, 60
)

// job is the nodes of one job in one enclave, or one node that has none.
type job struct {
	key       uint64
	priority  power.Priority
	members   []*Node
	inherited bool    // it began under another manager
	beats     int     // since it began here
	size      float32 // its part of the machine's nodes
	level     water.Level

	whole estimate.Part // with the parts in other enclaves
	heard clock.Time

	idles     bool // it is one node, which has no work
	shown     bool // its need counts in the enclave's likeness
	loose     bool // see loose.go
	demand    demand
	clipping  clipping
	stage     stage
	had       float32 // what its nodes had when it began, as far as their last jobs needed that
	scatter   float32 // how far its nodes' draws differ by chance
	poverty   float32 // how little of their ranges the nodes get that would pay for its raises, from 0 to 1
	aim, want float32 // by this part alone, and as all parts agree
	apart     float32 // how far those have lately differed
	terms     terms
}

// begin starts from what the job's nodes have.
func (j *job) begin() {
	var has, had, needed, bound float32
	each := 1 / float32(len(j.members))
	for _, n := range j.members {
		setting := clamp(n.part(n.Setting), leastWant, 1)
		used := min(setting, cmp.Or(n.needed, 1))
		if n.brief { // the next is most likely alike, and over before a cut could wait for its readings
			setting = used
		}
		has, had, needed, bound = has+each*setting, had+each*used, needed+each*n.needed, bound+each*n.bounded
	}
	j.idles, j.had, j.aim, j.demand = false, had, had, demand{before: had, high: had}
	if j.key != 0 {
		j.aim, j.demand = max(has, inherits*needed), demand{before: prior, high: prior}
		if !j.inherited && max(has, bound) < bare && needed == 0 { // nodes whose cuts have yet to settle can take those back
			j.aim = blindWant
		}
	}
	j.want = j.aim
}

// isBlind reports whether the job has just been announced, and has yet to be read.
func (j *job) isBlind() bool {
	return j.key != 0 && !j.inherited && len(j.demand.samples) == 0 && j.beats < lastingRise
}

// think renews the wants of the job's nodes.
func (j *job) think(now clock.Time, e *Enclave) {
	v, unread := j.look(now), len(j.demand.samples) == 0
	j.size, j.level, j.beats = v.nodes/float32(max(e.machine.Nodes, e.nodes)), e.machine.Level, j.beats+1
	switch {
	case j.inherited && unread && (!v.seen || j.key == 0 && v.bound < j.members[0].part(j.members[0].Setting)/2): // its nodes' settings have become known only since
		j.begin()
	case j.key == 0 && v.seen && v.draw == 0 && v.held == 0 && unread:
		j.idle(e)
	case v.seen:
		j.follow(now, &v, e)
	}
	j.terms.age()
	keeps := is(j.priority == power.Low) * min(keepPerTurnover*e.turnover+lowStock/max(j.size, 0.2)*is(j.beats < youngBeats), mostKept)
	for _, n := range j.members {
		want := min(min(j.want, n.mostWanted())+n.lead(j.want), n.mostIfLoose(&v))
		want, peak := clamp(want, n.lowestCut(now), 1), j.demand.high*is(!j.idles)
		n.Want, n.Peak = n.watts(want), n.watts(clamp(peak+n.lead(peak), want, 1))
		n.Extra, n.Keeps = clamp(n.lead(j.want)/max(j.want, 0.3), -mostExtra, mostExtra), keeps
	}
}

// idle keeps a node's watts while a job may well follow. Later it keeps only its part of the enclave's stock.
func (j *job) idle(e *Enclave) {
	switch {
	case j.inherited || j.beats >= youngBeats:
		j.aim = 0
	case j.beats < idleBeats:
		j.aim = j.had
	default:
		j.aim = min(j.had, e.stock())
	}
	j.idles, j.want = true, j.aim
}

// follow takes in a beat in which the job has readings.
func (j *job) follow(now clock.Time, v *view, e *Enclave) {
	d := &j.demand
	if j.idles { // work has begun unannounced
		j.idles, *d = false, demand{before: prior, high: prior}
	}
	j.poverty = toward(j.poverty, povertyAt(e.machine.Level, j.priority), povertyGain)
	j.learn(now, v, e)
	j.apart = toward(j.apart, clamp(v.aim-j.aim, -mostApart, mostApart), agreement)
	j.aim = d.aim(1-j.poverty+aboveEqual, min(v.bound, j.had), j.key != 0)
	if j.inherited && j.key != 0 && len(d.samples) < lastingFall { // its first readings may be of a dip
		j.aim = max(j.aim, j.had)
	}
	j.want = j.aim + j.apart
	j.planStage(v, e)
	_, needed := d.lately(lastingFall, 0)
	for _, n := range j.members {
		n.needed, n.brief = needed*is(j.key != 0), !j.inherited && j.beats <= lastingFall
	}
	if j.key == 0 && v.draw == 0 && needed < 2*leastWant { // and has ended
		j.idles, j.inherited, *d = true, true, demand{}
	}
}

// learn adds the beat to the job's demand.
func (j *job) learn(now clock.Time, v *view, e *Enclave) {
	d, margin := &j.demand, leastMargin+min(marginScatters*j.scatter, mostScattered)
	if len(d.samples) == 0 && j.key != 0 && e.likeness.explains(v) {
		*d = demand{before: v.draw + margin, high: v.draw + margin, known: 1}
	}
	if len(d.samples) == 0 && d.known == 0 && j.size >= stagedJob && !j.inherited {
		j.clipping.suspect(v)
	}
	if j.clipping.note(v); j.clipping.clipped && j.stage.trusted == 0 {
		v.held, d.known = max(v.held, clippedHeld), 0
	}
	if j.followStage(now, v); j.stage.trusted > 0 {
		j.clipping.clipped = false
		d.show(j.stage.shown + margin)
	} else {
		if j.findLightNodes(v); j.loose {
			j.followLooseTilts(v)
		} else if !v.straggles() {
			j.followTilts(v)
		}
		step := (1 - v.bound) * boldness * (1 - poorDoubt*j.poverty*ramp(j.size, 0, largeJob))
		d.note(v, margin, max(step, j.leastGuess(v)-v.bound))
	}
	if !j.shown && j.key != 0 && d.known > shownFrom {
		j.shown = true
		e.likeness.add(v.draw)
	}
}

func (j *job) leastGuess(v *view) float32 {
	if v.nodes > 1 {
		return smallGuess * is(j.size < largeJob)
	}
	return loneGuess * is(j.size < loneSize)
}

// povertyAt returns how little the nodes get that would pay for a job's raise.
func povertyAt(level water.Level, p power.Priority) float32 {
	tier, own := int(level), int(water.TierOf(p))
	switch {
	case tier >= water.TierPeak || tier < own || own == water.TierLow:
		return 0
	case tier == own:
		return ownPoverty
	}
	return float32(1 - level.Within(tier))
}
