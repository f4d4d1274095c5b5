package thrift

// A job whose peaks are shorter than its sensors' window, or whose nodes wait for each other, can be held back and yet never be pinned.
// Its draw then follows its bound, and each cut towards that draw would call for another. So such a job counts as hungry, until a raise is not followed.

const (
	// A large job that begins within nearDraw of its bound is more likely held back than just so lucky. One with mostSlack is not held back.
	nearDraw, mostSlack = 0.05, 0.2
	// A bound stands still within stillBound, and a draw within stillDraw. Both must for stillBeats.
	stillBound, stillDraw, stillBeats = 0.006, 0.02, 3
	// A move of leastTelling shows whether the draw follows, which it does if it moves by from leastSlope to mostSlope as much.
	leastTelling, leastSlope, mostSlope = 0.025, 0.5, 1.2
	// So many of a clipped job's nodes count as held.
	clippedHeld = 0.3
)

// clipping compares a job's draws under two bounds.
type clipping struct {
	clipped     bool
	before, now stand
	beats       int     // for which the present bound has stood
	swing       float32 // the most that the draw has lately strayed under it
}

// stand is a bound, and the draw under it. It is zero if that is not known.
type stand struct{ bound, draw float32 }

// suspect takes a large job's first readings.
func (c *clipping) suspect(v *view) { c.clipped = v.bound-v.draw < nearDraw && v.held < someHeld }

// note takes in a beat.
func (c *clipping) note(v *view) {
	if abs(v.bound-c.now.bound) > stillBound || v.straggles() {
		c.now, c.swing, c.beats = stand{v.bound, v.draw}, 0, 0
		return
	}
	c.beats, c.swing, c.now.draw = c.beats+1, max(c.swing, abs(v.draw-c.now.draw)), toward(c.now.draw, v.draw, 0.4)
	switch moved := c.now.bound - c.before.bound; {
	case c.swing > stillDraw: // its demand changes, which says nothing of its bound
		c.clipped, c.before, c.swing = false, stand{}, 0.9*c.swing
	case c.beats < stillBeats:
	case c.before == stand{} || abs(moved) < 2*stillBound:
		c.before = c.now
	case abs(moved) > leastTelling: // a job that follows a raise and is then free has simply had enough
		slope := (c.now.draw - c.before.draw) / moved
		c.clipped, c.before = slope > leastSlope && slope < mostSlope && v.bound-v.draw < mostSlack && (moved < 0 || c.clipped), c.now
	}
}
