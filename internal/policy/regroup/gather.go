package regroup

import (
	"cmp"
	"slices"
)

// piece is the nodes of a job that are in one enclave.
type piece = group[*Enclave]

// Span is the number of enclaves that a job of the given size is gathered into.
// A job that needs several gets some slack, so that its enclaves can keep a few
// other nodes, which are then not moved.
func Span(nodes int) int {
	if nodes <= MaxSize {
		return 1
	}
	const filled = MaxSize - MinSize
	return (nodes + filled - 1) / filled
}

// gathering is one job on its way into its homes, the enclaves that it ends up in.
type gathering struct {
	*draft
	homes []*Enclave
	// outside are the pieces that are not in the homes. They are kept up to date, since
	// looking up a large job's nodes again costs more than all the rest.
	outside []piece
}

// gather moves a job's nodes into Span enclaves. It returns false if the job
// must be looked at again, in a later batch.
func (d *draft) gather(job *waitingJob) (done bool) {
	nodes := d.machine.NodesOf(job.name)
	pieces := groupBy(nodes, d.enclaveOf)
	span := Span(len(nodes))
	if len(pieces) <= span || job.batches > batchesPerHome*span {
		return true
	}
	// A large job is in nearly every enclave, and one of those is always busy, so
	// it does not wait for them all. A job that is largely out of reach does wait,
	// since its best home may be there.
	reachable := 0
	pieces = slices.DeleteFunc(pieces, func(s piece) bool { return s.key.Busy })
	for _, s := range pieces {
		reachable += len(s.nodes)
	}
	whole := reachable == len(nodes)
	onlyBusyLeft, largelyOutOfReach := job.partlyGathered || len(pieces) <= span, 4*reachable < 3*len(nodes)
	if !whole && (onlyBusyLeft || largelyOutOfReach) {
		return false
	}
	job.batches++
	job.partlyGathered = d.gatherPieces(pieces, len(nodes), span)
	return job.partlyGathered && whole
}

// gatherPieces returns false if the batch filled up first, or no enclave has room yet.
func (d *draft) gatherPieces(pieces []piece, size, span int) bool {
	g := gathering{draft: d, homes: chooseHomes(pieces, size, span)}
	if size < MinSize && len(g.homes) == 0 {
		roomy := d.smallest(func(e *Enclave) bool { return e.Size+size <= MaxSize })
		if roomy == nil { // such full enclaves are about to be split
			return false
		}
		g.homes = append(g.homes, roomy)
	}
	g.outside = slices.DeleteFunc(pieces, func(s piece) bool { return slices.Contains(g.homes, s.key) })
	// New homes are filled first, while there are enough nodes outside to found them.
	existing := g.homes
	for len(g.homes) < span && g.spareRoom() < 0 && !d.full() {
		home := d.create()
		g.homes = append(g.homes, home)
		g.fill(home)
	}
	for _, home := range existing {
		g.fill(home)
	}
	return len(g.outside) == 0 || !d.full()
}

// chooseHomes picks the enclaves that hold most of the job already, leaving out
// those so full of other nodes that the job would not fit in span enclaves.
func chooseHomes(pieces []piece, size, span int) []*Enclave {
	var homes []*Enclave
	slack := span*MaxSize - size
	for _, s := range pieces {
		if others := s.key.Size - len(s.nodes); others <= slack && len(homes) < span {
			homes = append(homes, s.key)
			slack -= others
		}
	}
	return homes
}

// spareRoom is the room that the homes will have left once the whole job is in.
func (g *gathering) spareRoom() (room int) {
	for _, home := range g.homes {
		room += MaxSize - home.Size
	}
	for _, s := range g.outside {
		room -= len(s.nodes)
	}
	return room
}

// fill moves nodes from outside into one home until it is full. An enclave that would be
// left too small is merged into another, and gives up the rest from there.
func (g *gathering) fill(home *Enclave) {
	for home.Size < MaxSize && len(g.outside) > 0 && !g.full() {
		taken, left, tooSmall := g.take(MaxSize - home.Size)
		if len(taken) > 0 && home.Size+len(taken) >= MinSize {
			g.move(taken, home)
			g.outside = left
		}
		if tooSmall == nil || home.Size == MaxSize || !g.merge(tooSmall, g.homes) {
			return
		}
		g.followMerge(tooSmall)
	}
}

// take picks up to room nodes that can leave their enclaves in one move, and
// returns the pieces that would be left. Where the homes have room to spare, an
// enclave's last other nodes come along so that it can end. tooSmall is an
// enclave whose lower bound held nodes back, if any.
func (g *gathering) take(room int) (taken []string, left []piece, tooSmall *Enclave) {
	spare := g.spareRoom()
	for _, s := range g.outside {
		from, count := s.key, min(len(s.nodes), room-len(taken))
		others := from.Size - len(s.nodes)
		switch {
		case from.Size-count >= MinSize || from.Size == count: // it stays large enough, or ends
		case from.Size <= room-len(taken) && others <= spare:
			taken = append(taken, g.members(from)...)
			spare -= others
			continue
		default:
			count = max(0, from.Size-MinSize)
			tooSmall = cmp.Or(tooSmall, from)
		}
		taken = append(taken, s.nodes[:count]...)
		if count < len(s.nodes) {
			left = append(left, piece{from, s.nodes[count:]})
		}
	}
	return taken, left, tooSmall
}

// followMerge files the piece in an enclave that has ended under the one that took them.
func (g *gathering) followMerge(ended *Enclave) {
	i := slices.IndexFunc(g.outside, func(s piece) bool { return s.key == ended })
	nodes := g.outside[i].nodes
	into := g.enclaveOf(nodes[0])
	if j := slices.IndexFunc(g.outside, func(s piece) bool { return s.key == into }); j >= 0 {
		g.outside[j].nodes = slices.Concat(g.outside[j].nodes, nodes)
		g.outside = slices.Delete(g.outside, i, i+1)
	} else {
		g.outside[i].key = into
	}
}
