package estimate

// past sums up a node's readings in its present job, since a small network is poor at remembering for long.
// Of each pair, the first reaches back a few laps of the device and the second over 8 s. Crests and the trough fade towards the draw.
type past struct {
	crests, pinned   [2]float32
	trough, top      float32 // the second never fades
	unrest           float32 // the mean change between two free readings
	free, held       float32 // its last free draw, and the last bound at which it was pinned
	sincePinned      float32 // in seconds
	mean, bound      float32 // running means
	followed, pushed float32 // as in job
	shown            block   // what the networks are told of all that
}

func pastFrom(draw float32) past {
	return past{crests: [2]float32{draw, draw}, trough: draw, free: draw, held: draw, mean: draw, bound: draw}
}

// note takes in a reading, some seconds after the one before.
func (p *past) note(d *device, r, before *reading, want, since float32) {
	draw, soon, late := r.draw, squash(since, 2*d.lap+0.5), squash(since, 4*d.lap+8)
	bothFree, moved := (1-r.pinned)*(1-before.pinned), draw-before.draw
	push := bothFree * squash(r.bound-before.bound, 0.03)
	p.crests = [2]float32{max(draw, toward(p.crests[0], draw, soon)), max(draw, toward(p.crests[1], draw, late))}
	p.pinned = [2]float32{toward(p.pinned[0], r.allPinned, soon), toward(p.pinned[1], r.allPinned, late)}
	p.trough, p.top, p.unrest = min(draw, toward(p.trough, draw, soon)), max(p.top, draw), toward(p.unrest, bothFree*abs(moved), soon)
	p.free, p.held, p.sincePinned = toward(draw, p.free, r.pinned), toward(p.held, r.bound, r.pinned), (1-r.pinned)*(p.sincePinned+since)
	p.mean, p.bound = toward(p.mean, r.meanDraw, soon), toward(p.bound, r.meanBound, soon)
	p.followed, p.pushed = (1-late)*p.followed+push*squash(moved, 0.03), (1-late)*p.pushed+push*push
	p.shown = block{
		squash(p.crests[0]-draw, 0.05), squash(p.crests[1]-draw, 0.1), squash(draw-p.trough, 0.05), squash(p.unrest, 0.03),
		p.pinned[0], p.pinned[1], squash(p.free-draw, 0.05), squash(p.held-r.bound, 0.05),
		squash(d.within(p.sincePinned), 2*d.lap+1), squash(draw-p.mean, 0.03), squash(p.crests[0]-want, 0.03), squash(p.crests[1]-want, 0.05),
		squash(r.bound-p.bound, 0.03), p.followed / (p.pushed + 0.5), squash(p.top-draw, 0.15), squash(p.bound-p.mean, 0.05),
	}
}
