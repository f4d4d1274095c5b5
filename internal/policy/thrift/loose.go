package thrift

// A job whose nodes wait for each other has few that are pinned, unless all are alike. So if most of a job's nodes are pinned while others
// stay clearly under that bound, it is loose: no node waits, and each free reading shows that node's own need, however far those differ.

const (
	// A node is light once lightReadings in a row have been like that, each within sameDraw of the one before.
	lightReadings, sameDraw = 2, 0.025
	// A job is loose once several of its nodes, and over looseFrom of them, are light.
	looseFrom = 0.08
	// Its tilts go looseGain of the way with each steady reading, up to mostLoose.
	looseGain, mostLoose = 0.5, 0.3
)

// lightness is what a node's last readings in its job have shown of that.
type lightness struct {
	drew     float32
	steady   bool
	lightFor int
}

// findLightNodes takes in the new readings.
func (j *job) findLightNodes(v *view) {
	var light float32
	for _, n := range j.members {
		if r, l := &n.reading, &n.lightness; r.fresh {
			l.steady, l.drew = abs(r.draw-l.drew) < sameDraw, r.draw
			if l.lightFor++; !l.steady || r.pinned || r.draw > min(r.bound, v.bound)-clearly || v.held < 0.5 || v.straggles() {
				l.lightFor = 0
			}
		}
		light += is(n.lightness.lightFor >= lightReadings)
	}
	j.loose = j.loose || light > max(looseFrom*float32(len(j.members)), 1)
}

// followLooseTilts learns nothing while the job's draw moves, since the readings are then of different times.
func (j *job) followLooseTilts(v *view) {
	still := abs(v.draw-j.demand.newest().level) < clearly
	for _, n := range j.members {
		if r := &n.reading; r.fresh && n.lightness.steady && still {
			n.tilt = toward(n.tilt, clamp((r.draw-v.draw)/(v.draw-n.part(0)), -mostLoose, mostLoose), looseGain)
		}
		n.reading.fresh = false
	}
}

// mostIfLoose keeps a loose job's guess from its nodes that are seen to have enough, unless the job is in a dip.
func (n *Node) mostIfLoose(v *view) float32 {
	j, r, d := n.job, &n.reading, &n.job.demand
	guessed := d.newest().hunger > 0 || d.known <= 0.5
	if !j.loose || !guessed || !n.lightness.steady || r.held(j.scatter) > 0.5 || d.isDip(v) {
		return 1
	}
	return r.draw + leastMargin + mostScattered
}
