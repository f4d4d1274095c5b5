package joblog

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// drawAge is for how many milliseconds a manager's word on a job's draw stands.
const drawAge = 1500

// heardDraw is what a job draws on one manager's nodes.
type heardDraw struct {
	wire.JobDraw
	manager uint32
	at      int64
}

func (r *run) hearDraw(now int64, manager uint32, d wire.JobDraw) {
	r.draws = slices.DeleteFunc(r.draws, func(h heardDraw) bool { return h.manager == manager || now-h.at > drawAge })
	r.draws = append(r.draws, heardDraw{d, manager, now})
	r.Peak = max(r.Peak, r.present(now).Draw)
}

// present sums the managers' last words, the newest first. After a move or a takeover two may
// have counted the same nodes, so it stops at the job's size.
func (r *run) present(now int64) (sum wire.JobDraw) {
	for _, h := range slices.Backward(r.draws) {
		if now-h.at <= drawAge && int(sum.Nodes+h.Nodes) <= r.Size {
			sum.Nodes, sum.Throttled, sum.Draw = sum.Nodes+h.Nodes, sum.Throttled+h.Throttled, sum.Draw+h.Draw
		}
	}
	return sum
}

// Class describes the running jobs of one priority.
type Class struct {
	Jobs, Nodes, Throttled int
	Draw                   power.Watts // of the nodes that managers hear
}

// Classes sums the running jobs by priority.
func (b *Book) Classes(now int64) map[power.Priority]Class {
	classes := map[power.Priority]Class{power.High: {}, power.Normal: {}, power.Low: {}}
	for _, r := range b.Runs {
		if r.Ended == 0 {
			c, present := classes[r.Priority], r.present(now)
			classes[r.Priority] = Class{c.Jobs + 1, b.served[r.Priority], c.Throttled + int(present.Throttled), c.Draw + present.Draw}
		}
	}
	return classes
}
