package thrift

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// A hungry job may need a little more, or much more. A raise that is too large takes longer to undo than `reuse` allows, and one that
// is too small leaves no time for another. So a large job first rises by a step that would be no great loss. The cuts for the rest of
// its guess begin later, so that they have settled just when the step has been read. Watts that have settled move in one write, either way.
//
// If only some of its nodes are held, the step is enough for it, or else it is a parallel job and its draw follows.
// If all are, a few scouts get the whole guess at once, and the others rise to what those draw in a second step.
// In a parallel job scouts wait for the others, so their draw rises again with that step, and the job gets its whole guess.
//
// A crowd of tiny new jobs costs the others as much as one large job. Each of those rises by one longer step, with no scouts.

const (
	scoutEvery = 8
	// A step is so much of the watts of all the machine's nodes. With the scouts and a margin, that is about what `reuse` allows.
	stageStep = 0.03
	// A smaller part of the machine is raised at once, since too high a guess for it costs the others little.
	stagedJob = 0.25
	// Jobs of under tinyJob of the machine are a crowd, if those that are younger than crowdBeats fill half of an enclave. Their step is crowdStep of the range.
	tinyJob, crowdBeats, crowdStep = 0.035, 10, 0.2
	// A job with so many of its nodes held is solid. One with fewer than someHeld is too near to having enough for a step to tell.
	solid, someHeld = 0.9, 0.1
	// Under a lower bound, even nodes that wait are pinned, and most jobs need far more than a step. A crowd's longer one serves from lowestCrowd.
	lowestStaged, lowestCrowd = 0.25, 0.15
	// There are no stages in an enclave with more turnover than this, where the level changes before one could pay.
	calm = 0.1
	// There is time for stages if they begin with a job's first readings, or while a need that it has outgrown is still this well known.
	stageWithin, stillKnown = 4, 0.2
	// After its stages, a job has no others until its need is this well known.
	knownAgain = 0.8
	// The level shows who pays after levelBeats. The cuts for the whole guess begin after reserveBeats, and a step ends after stepBeats in any case.
	levelBeats, reserveBeats, stepBeats = 2, 6, 16
	// So much is kept ready beyond the second step.
	secondReserve = 0.15
	// A step has been read once so many of the nodes have readings under it. It is followed if the job draws so much of it, or if stillHeld of a solid job's nodes are.
	mostRead, followedPart, stillHeld = 0.8, 0.72, 0.15
	// A job swings if it draws so much less than before its step. Scouts have found more if they draw scoutsLead more than the others.
	swing, scoutsLead = 0.03, 0.025
	// The answer stands for so many beats, until the readings of the job's other parts have caught up.
	trustBeats = 3
)

// stage is a job's part in that.
type stage struct {
	most      float32 // that the nodes may have that are no scouts; 0 for no limit
	beats     int     // since that was set
	from      view    // the job before its first step
	hasScouts bool
	scouted   float32 // what those drew after that; 0 until then

	done    bool
	shown   float32 // the job's need, if its steps have shown one
	trusted int     // for how many more beats that stands in for its readings
}

// release lets the job have its whole guess.
func (s *stage) release() { *s = stage{done: true} }

// answer ends the stages with a need.
func (s *stage) answer(need float32) { *s = stage{done: true, shown: need, trusted: trustBeats} }

// planStage begins with a first step, if the job's new want calls for one.
func (j *job) planStage(v *view, e *Enclave) {
	s, d := &j.stage, &j.demand
	s.done = s.done && d.known < knownAgain
	if s.most > 0 || s.done || j.priority == power.Low || !j.isServed() || v.straggles() || v.held < someHeld {
		return
	}
	isNew, isSolid := len(d.samples) <= stageWithin, v.held > solid
	switch {
	case j.size >= stagedJob:
		inTime := isNew || isSolid && d.known >= stillKnown
		most := v.bound + max(stageStep*(v.bound-j.members[0].part(0))/j.size, clearly)
		if inTime && j.want > most && len(j.members) > 1 && e.turnover <= calm && (!isSolid || v.bound >= lowestStaged) {
			*s = stage{most: most, from: *v, hasScouts: isSolid}
		}
	case j.isTiny() && e.crowd > 0.5 && isNew && v.bound > lowestCrowd && j.want > v.bound+crowdStep+clearly:
		*s = stage{most: v.bound + crowdStep, from: *v}
	}
}

func (j *job) isTiny() bool { return j.key != 0 && j.priority != power.Low && j.size < tinyJob }

func (e *Enclave) findCrowd() {
	e.crowd = 0
	for _, j := range e.jobs {
		e.crowd += float32(len(j.members)) / float32(e.nodes) * is(j.isTiny() && j.beats < crowdBeats && j.demand.known < shownFrom)
	}
}

// isServed reports whether the jobs of its priority get all that they want.
func (j *job) isServed() bool { return int(j.level) > int(water.TierOf(j.priority)) }

// followStage goes on, once the last step has been read.
func (j *job) followStage(now clock.Time, v *view) {
	s := &j.stage
	if s.beats, s.trusted = s.beats+1, max(s.trusted-1, 0); s.most == 0 {
		return
	}
	// Unless a lower priority pays, the level bounds the raise, or nobody wants its watts.
	harmless := s.scouted == 0 && s.beats >= levelBeats && s.beats < reserveBeats && (!j.isServed() || j.level >= water.TierPeak)
	if harmless || v.draw < s.from.draw-swing || s.beats > stepBeats || j.want < s.most-clearly {
		s.release()
	} else if !s.hasScouts {
		s.judgeWhole(v)
	} else if rest, scouts, read := j.readStep(now); read {
		s.judgeScouts(&rest, &scouts)
	}
}

// judgeWhole goes by the whole job's readings, so that all its parts agree.
func (s *stage) judgeWhole(v *view) {
	step := v.bound - s.from.bound
	followed := v.draw-s.from.draw >= followedPart*step
	if s.from.held > solid { // its draw rises even if the step is enough
		followed = v.held > stillHeld
	}
	switch {
	case step < clearly/2, step < mostRead*(s.most-s.from.bound)-stillBound && v.lowest < 1: // it has yet to be read
	case followed:
		s.release()
	default:
		s.answer(v.draw)
	}
}

// judgeScouts takes the readings under a step.
func (s *stage) judgeScouts(rest, scouts *view) {
	switch {
	case scouts.held > 0.5, s.scouted > 0 && scouts.draw >= s.scouted+clearly/2:
		s.release()
	case s.scouted > 0:
		s.answer(max(scouts.draw, rest.draw))
	case rest.held >= knownFrom || scouts.draw > rest.draw+scoutsLead:
		s.most, s.scouted, s.beats = max(scouts.draw+clearly/2, s.most+clearly), scouts.draw, 0
	default:
		s.answer(rest.draw)
	}
}

// readStep returns the means of the readings under the present step, and whether there are enough.
func (j *job) readStep(now clock.Time) (rest, scouts view, read bool) {
	for _, n := range j.members {
		r, v, goal := &n.reading, &rest, j.stage.most
		if !n.isStaged() { // a scout that is pinned under a piece of its raise says nothing yet
			v, goal = &scouts, r.draw+clearly
		}
		if n.isSeen(now) && r.bound > min(n.part(n.Share), goal)-clearly/2 && r.bound > j.stage.from.bound+clearly/2 {
			v.nodes, v.draw, v.bound, v.held = v.nodes+1, v.draw+r.draw-n.lead(r.draw), v.bound+r.bound, v.held+r.held(j.scatter)
		}
	}
	for _, v := range []*view{&rest, &scouts} {
		each := 1 / max(v.nodes, 1)
		v.draw, v.bound, v.held = each*v.draw, each*v.bound, each*v.held
	}
	return rest, scouts, rest.nodes+scouts.nodes >= mostRead*float32(len(j.members)) && scouts.nodes > 0
}

// isStaged reports whether the node rises in steps.
func (n *Node) isStaged() bool {
	s := &n.job.stage
	return s.most > 0 && (!n.scouts || !s.hasScouts)
}

// mostWanted keeps the other jobs from being cut for more than a step, until it is time.
func (n *Node) mostWanted() float32 {
	switch s := &n.job.stage; {
	case s.scouted > 0:
		return s.most + secondReserve
	case n.isStaged() && s.beats < reserveBeats:
		return s.most
	}
	return 1
}

// Stage returns the most that the node may be raised to for now. The rest of its Share is kept ready.
func (n *Node) Stage() power.Watts {
	switch most := n.job.stage.most; {
	case !n.isStaged() || n.job.level >= water.TierPeak || n.part(n.Share) <= most+clearly/2:
		return n.span.Max
	case n.part(n.Setting) > most-clearly/2: // the last crumb of a step is worth no write
		return n.Setting
	default:
		return n.watts(most)
	}
}
