package thrift

// A demand that rises steadily would outgrow each setting before that had landed, and then pass for a leap.

const (
	// A draw climbs if it has twice risen by from leastClimb to mostClimb in two beats, the one rise within evenClimb times the other.
	// The mean of few nodes must rise by up to chanceClimb more.
	leastClimb, mostClimb, evenClimb, chanceClimb = 0.002, 0.04, 2.5, 0.015
	// Such a job needs what it will draw in so many beats.
	aheadBeats = 12
	// A job creeps if its nodes go from free to held one by one, for from leastCreep to mostCreep beats. Its guess is then one creepStep.
	leastCreep, mostCreep, creepStep = 3, 12, 0.06
	// It is free while fewer nodes than creepFrom are held, and its need must be creepKnown.
	creepFrom, creepKnown = 0.2, 0.7
)

// drift is what a job's readings have shown of that.
type drift struct {
	draws   [5]float32 // the newest last
	freed   bool       // its nodes have been free, and not all held since
	beats   int        // for which some have been held since
	creptTo float32    // the bound at which all were, until a step beyond that has been read; otherwise 0
}

// ahead takes in a beat, and returns how much more the job will soon draw.
func (d *drift) ahead(v *view) float32 {
	copy(d.draws[:], d.draws[1:])
	d.draws[4] = v.draw
	first, second := d.draws[2]-d.draws[0], d.draws[4]-d.draws[2]
	low, high := min(first, second), max(first, second)
	return low / 2 * aheadBeats * is(d.draws[0] > 0 && low > leastClimb+min(2*chanceClimb/v.nodes, chanceClimb) && high < mostClimb && high < evenClimb*low)
}

// creeps takes in a beat, and reports whether the job has most likely outgrown its need by very little.
func (d *drift) creeps(v *view, known float32) bool {
	switch {
	case v.held < creepFrom:
		d.freed, d.beats, d.creptTo = true, 0, 0
	case d.creptTo > 0:
		d.creptTo *= is(v.bound < d.creptTo+leastTelling)
	case d.freed && v.held < wholly && known > creepKnown:
		d.beats++
		d.freed = d.beats <= mostCreep
	default:
		d.freed, d.creptTo = false, v.bound*is(d.freed && d.beats >= leastCreep)
	}
	return d.creptTo > 0 || d.freed && d.beats >= leastCreep
}
