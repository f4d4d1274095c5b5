package thrift

// A parallel job whose nodes wait has few that are pinned, unless all are alike. So if most of a job's nodes are pinned, while others
// stay clearly under that bound, those wait for nobody. Each free reading in such a job shows its own node's need.

const (
	// A node is light once so many of its readings in a row have been like that, each within sameDraw of the last.
	lightReadings, sameDraw = 2, 0.025
	// A job is loose once so many of its nodes are light at once.
	looseFrom = 0.08
	// Its tilts go looseGain of the way with each steady reading, up to mostLoose.
	looseGain, mostLoose = 0.5, 0.3
)

// findLightNodes takes in the new readings.
func (j *job) findLightNodes(v *view) {
	var light float32
	for _, n := range j.members {
		if r := &n.reading; r.fresh {
			n.steady, n.drew = abs(r.draw-n.drew) < sameDraw, r.draw
			if n.lightFor++; !n.steady || r.pinned || r.draw > min(r.bound, v.bound)-clearly || v.held < X("lheld", 0.5) || v.straggles() {
				n.lightFor = 0
			}
		}
		light += is(n.lightFor >= int(X("lread", lightReadings)))
	}
	j.loose = j.loose || X("loose", 0) > 0 && light > max(looseFrom*float32(len(j.members)), 1)
}

// followLooseTilts sets each steady node's tilt by its own reading. One that is pinned needs no less than that.
func (j *job) followLooseTilts(v *view) {
	for _, n := range j.members {
		if r := &n.reading; r.fresh && n.steady && abs(v.draw-j.demand.last().level) < clearly {
			n.tilt = toward(n.tilt, clamp((r.draw-v.draw)/(v.draw-n.part(0)), -mostLoose, mostLoose), looseGain)
		}
		n.reading.fresh = false
	}
}

// mostIfFree keeps a loose job's guess from its nodes that are seen to have enough.
func (n *Node) mostIfFree(v *view) float32 {
	j, r := n.job, &n.reading
	if !j.loose || !n.steady || r.held(j.scatter) > 0.5 || j.demand.last().hunger == 0 && j.demand.known > 0.5 || v.draw < j.demand.hungryAt-dipDepth {
		return 1
	}
	return r.draw + leastMargin + mostScattered
}
