package joblog

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
)

// The leader tells each node from when to when it has had a job, by the notices' dates, until a tally answers that.
// So it does not matter how late a node hears of a job, or how late a root hears of a tally.

const (
	// StaysGap is how often a leader calls Stays.
	StaysGap = 100 * time.Millisecond
	// One call looks over about this many nodes at most, so that a flood of notices does not hold up the book.
	looksPerCall = 20_000
	// maxUnknown is how many nodes one call tells to stop counting.
	maxUnknown = 2000
	// askGap is how many milliseconds a node has to answer.
	askGap = 2000
)

// placing is some nodes that a job has had for the same time and under the same tag.
type placing struct {
	wire.Stay
	Nodes string // a hostlist
	Size  int

	asked      int64 // when its nodes were last looked over
	unanswered []string
	passedOver int // how often running some node has had no room to be told of it
}

func (p *placing) names() []string {
	names, _ := hostlist.Expand(p.Nodes) // it was made of registered names
	return names
}

// remove takes another's nodes out of it.
func (p *placing) remove(other placing) {
	gone := make(map[string]bool, other.Size)
	for _, name := range other.names() {
		gone[name] = true
	}
	left := slices.DeleteFunc(p.names(), func(name string) bool { return gone[name] })
	p.Nodes, p.Size, p.unanswered = hostlist.Compress(left), len(left), nil
}

// place gives the run a job's nodes from some time on. With none it ends.
func (r *run) place(now, at int64, j changedJob) {
	next, dated := placing{Size: j.size}, at
	if j.size > 0 {
		next.Job = wire.JobTag(j.Key())
		r.Ended, r.EndGuessed, r.Closed = 0, false, 0 // a restore may have brought it back
	}
	if j.size == r.Size && (j.size == 0 || len(r.Placings) > 0 && r.Placings[len(r.Placings)-1].Job == next.Job) {
		return
	}
	next.From = r.Started
	if r.Nodes > 0 {
		at = max(at, r.Resized)
		r.Sums.Had, r.Resized = r.Sums.Had+int64(r.Size)*(at-r.Resized), at
	}
	if len(r.Placings) > 0 {
		next.From = at
	}
	if j.size > 0 {
		next.Nodes = j.hostlist()
		r.Members = shorten(next.Nodes)
	}
	for i := range r.Placings {
		p := &r.Placings[i]
		if p.Job == next.Job { // the stays of the nodes that it keeps go on
			next.From = p.From
			p.remove(next)
		}
		if p.Until == 0 {
			p.Until, p.asked = max(at, 1), 0
		}
	}
	r.Placings = slices.DeleteFunc(append(r.Placings, next), func(p placing) bool { return p.Size == 0 })
	r.Size, r.Nodes, r.archived = j.size, max(r.Nodes, j.size), false
	if j.size == 0 {
		r.end(now, max(dated, r.Started, 1))
	}
}

// end takes back any time after the end, whose notice may have been saved after a later change of the job's nodes.
func (r *run) end(now, at int64) {
	r.Ended, r.Closed = at, now
	for i := range r.Placings {
		p := &r.Placings[i]
		if beyond := p.Until - max(at, p.From); beyond > 0 {
			p.Until, p.asked, r.Sums.Had = p.Until-beyond, 0, r.Sums.Had-int64(p.Size)*beyond
		}
	}
}

// dropLost takes away the nodes that a job may have lost in entries which were skipped, as of when it was last seen to have them.
func (r *run) dropLost(now, seen int64, j changedJob) {
	switch {
	case len(r.Placings) == 0 || r.Ended != 0:
	case r.Placings[len(r.Placings)-1].Job == wire.JobTag(j.Key()):
		r.place(now, seen, j)
	default:
		r.place(now, seen, changedJob{})
	}
}

// weigh gives the run a job's cores a node, in sixteenths.
func (r *run) weigh(now int64, j changedJob) {
	weight := uint32((16*int64(j.Cores) + int64(j.size) - 1) / int64(j.size))
	if weight != r.Weight && len(r.Placings) > 0 {
		r.reweighed = now
	}
	r.Weight = weight
}

// knows reports whether the book can tell a job's nodes when it ends. A guess would cut their tallies short for good.
func (b *Book) knows(tag uint32) bool { return b.byTag[tag] != nil && !b.byTag[tag].EndGuessed }

// Stays returns what a leader should tell nodes now, sorted by node. A node that is told anything is told all that it
// has not answered. If it had missed the end of one job, the tally of the next would have to wait.
func (b *Book) Stays(now int64) []wire.NodeStay {
	room, looks := map[string]int{}, 0
	for r, p := range b.placings {
		if waited := now - p.asked; looks < looksPerCall && (waited >= askGap || waited < 0) {
			p.asked, p.unanswered, looks = now, r.unanswered(now, p, p.names()), looks+p.Size
			for _, node := range p.unanswered {
				room[node] = wire.MostStays
			}
		}
	}
	stays := slices.DeleteFunc(b.unknown, func(s wire.NodeStay) bool { return b.knows(s.Job) })
	b.unknown = nil
	var waiting []*placing
	for r, p := range b.placings {
		if p.unanswered, p.Weight = r.unanswered(now, p, p.unanswered), r.Weight; len(p.unanswered) > 0 {
			waiting = append(waiting, p)
		}
	}
	// A node with more stays than room is told of them in turns, since its answer to the first may wait for the last.
	slices.SortStableFunc(waiting, func(a, b *placing) int { return b.passedOver - a.passedOver })
	for _, p := range waiting {
		stays = p.tell(now, room, stays)
	}
	slices.SortStableFunc(stays, func(a, b wire.NodeStay) int { return cmp.Compare(a.Node, b.Node) })
	return stays
}

// tell adds its stay for each node that has not answered, and that has room for it in this call.
func (p *placing) tell(now int64, room map[string]int, stays []wire.NodeStay) []wire.NodeStay {
	told, before, full := p.Stay, len(stays), false
	if told.Until == 0 {
		told.Known = now
	}
	for _, node := range p.unanswered {
		if left, due := room[node]; left > 0 {
			stays, room[node] = append(stays, wire.NodeStay{Node: node, Stay: told}), left-1
		} else {
			full = full || due
		}
	}
	if full {
		p.passedOver++
	} else if len(stays) > before {
		p.passedOver = 0
	}
	return stays
}

// placings yields those that nodes may be told of, the oldest first.
func (b *Book) placings(yield func(*run, *placing) bool) {
	for _, r := range b.Runs {
		for i := range r.Placings {
			if !r.EndGuessed && !yield(r, &r.Placings[i]) {
				return
			}
		}
	}
}

// unanswered leaves out of some nodes those that are counting for a placing, or have closed their tallies, unless they ask.
// A tally does not say which weight it was counted by, so after a change all nodes are told for a while.
func (r *run) unanswered(now int64, p *placing, nodes []string) []string {
	nodes = slices.DeleteFunc(nodes, func(node string) bool {
		heard := r.Stays[stayKey{Job: p.Job, Node: node}]
		return !heard.asks && (heard.closed() || p.Until == 0 && heard.lately(now) && heard.At > r.reweighed+askGap)
	})
	if len(nodes) == 0 {
		return nil
	}
	return nodes
}
