package thrift

// A demand that rises steadily would outgrow each setting before that had landed, and then pass for a leap.

const (
	// A draw climbs if it has twice risen by from leastClimb to mostClimb in two beats, the one rise within evenClimb times the other.
	// The mean of few nodes must rise by up to chanceClimb more.
	leastClimb, mostClimb, evenClimb, chanceClimb = 0.002, 0.04, 2.5, 0.015
	// Such a job needs what it will draw in so many beats.
	aheadBeats = 12
)

// drift is what a job's readings have shown of that.
type drift struct {
	draws [5]float32 // the newest last
}

// ahead takes in a beat, and returns how much more the job will soon draw.
func (d *drift) ahead(v *view) float32 {
	copy(d.draws[:], d.draws[1:])
	d.draws[4] = v.draw
	first, second := d.draws[2]-d.draws[0], d.draws[4]-d.draws[2]
	low, high := min(first, second), max(first, second)
	return low / 2 * aheadBeats * is(d.draws[0] > 0 && low > leastClimb+min(2*chanceClimb/v.nodes, chanceClimb) && high < mostClimb && high < evenClimb*low)
}
