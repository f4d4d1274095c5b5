package regroup

import "slices"

// share is the part of a job that is in one enclave.
type share = group[*Enclave]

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

// gather moves a job's nodes into Span enclaves, its homes. It returns false
// if the job must be looked at again, in a later batch.
func (d *draft) gather(job string) (done bool) {
	nodes := d.machine.NodesOf(job)
	shares := groupBy(nodes, d.enclaveOf)
	span := Span(len(nodes))
	if len(shares) <= span {
		return true
	}
	if slices.ContainsFunc(shares, func(s share) bool { return s.key.Busy }) {
		return false
	}
	homes := chooseHomes(shares, len(nodes), span)
	if len(nodes) < MinSize && len(homes) == 0 {
		roomy := d.smallest(func(e *Enclave) bool { return e.Size+len(nodes) <= MaxSize })
		if roomy == nil {
			return true
		}
		homes = append(homes, roomy)
	}
	// New homes are filled first, while there are enough strays to found them.
	for len(homes) < span && d.lackRoom(nodes, homes) {
		if d.full() {
			return false
		}
		home := d.create()
		homes = append(homes, home)
		d.fill(home, nodes, homes)
	}
	for _, home := range homes {
		if d.full() {
			return false
		}
		if home.Size > 0 {
			d.fill(home, nodes, homes)
		}
	}
	return true
}

// chooseHomes picks the enclaves that hold most of the job already, leaving out
// those so full of other nodes that the job would not fit in span enclaves.
func chooseHomes(shares []share, size, span int) []*Enclave {
	var homes []*Enclave
	slack := span*MaxSize - size
	for _, s := range shares {
		if others := s.key.Size - len(s.nodes); others <= slack && len(homes) < span {
			homes = append(homes, s.key)
			slack -= others
		}
	}
	return homes
}

// strays returns the job's nodes that are outside its homes, and the room in those homes.
func (d *draft) strays(nodes []string, homes []*Enclave) (strays []string, room int) {
	isHome := make(map[*Enclave]bool, len(homes))
	for _, home := range homes {
		isHome[home] = true
		room += MaxSize - home.Size
	}
	for _, node := range nodes {
		if !isHome[d.enclaveOf(node)] {
			strays = append(strays, node)
		}
	}
	return strays, room
}

func (d *draft) lackRoom(nodes []string, homes []*Enclave) bool {
	strays, room := d.strays(nodes, homes)
	return len(strays) > room
}

// fill moves strays into one home until it is full. An enclave that would be
// left too small is merged into another, and gives up the rest from there.
func (d *draft) fill(home *Enclave, nodes []string, homes []*Enclave) {
	for home.Size < MaxSize {
		strays, room := d.strays(nodes, homes)
		taken, tooSmall := d.take(strays, MaxSize-home.Size, room-len(strays))
		if len(taken) > 0 && home.Size+len(taken) >= MinSize {
			d.move(taken, home)
		}
		if tooSmall == nil || home.Size == MaxSize || !d.merge(tooSmall, homes) {
			return
		}
	}
}

// take picks up to room nodes that can leave their enclaves in one move. Up to
// spare of them may be other nodes, which come along so that their enclave can
// end. It also returns an enclave whose lower bound held strays back, if any.
func (d *draft) take(strays []string, room, spare int) (taken []string, tooSmall *Enclave) {
	for _, s := range groupBy(strays, d.enclaveOf) {
		from, count := s.key, min(len(s.nodes), room-len(taken))
		others := from.Size - len(s.nodes)
		switch {
		case from.Size-count >= MinSize || from.Size == count:
			taken = append(taken, s.nodes[:count]...)
		case from.Size <= room-len(taken) && others <= spare:
			taken = append(taken, d.members(from)...)
			spare -= others
		default:
			taken = append(taken, s.nodes[:max(0, from.Size-MinSize)]...)
			if tooSmall == nil {
				tooSmall = from
			}
		}
	}
	return taken, tooSmall
}
