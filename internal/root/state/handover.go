package state

// Handover gives a node's lease to one of the strays under its name.
type Handover struct {
	_    struct{} `cbor:",toarray"`
	Node string
	ID   uint64
}

func (s *State) handOverToStray(h Handover) {
	n, i := s.nodes[h.Node], s.strayWithID(h.Node, h.ID)
	if n == nil || n.Hardware == nil || i < 0 {
		return
	}
	if stray := s.strays[h.Node][i]; stray.Cause != StrayRefused {
		if n.IsSuccessor(h.ID) { // a change of the successor asks for no room
			s.cover(n)
		}
		s.handOver(n, stray)
	}
}

// IsSuccessor reports whether the node's lease is passing on to the machine with that ID.
func (n *Node) IsSuccessor(id uint64) bool {
	return n.Successor != nil && n.Successor.Hardware.ID == id
}

// handOver breaks before it makes, as a move does: the node leaves its enclave, and comes
// back with the other machine. Served any sooner, that one's word that it holds nothing
// would free a lease that the first machine may still be drawing.
func (s *State) handOver(n *Node, successor Stray) {
	n.Successor = &successor
	s.leave(n)
	s.touchHold(n)
}

// finishHandover gives a node that has been released to its successor. Through a
// reboot the node's floor has stayed reserved, so its first grants can carry it.
func (s *State) finishHandover(n *Node) {
	carried := min(n.Published, n.Reserved)
	if rebooted := s.changeMachine(n); rebooted && !n.Unheard() {
		n.Published = max(n.Published, min(carried, n.TargetFloor()))
	}
}

// changeMachine makes the former machine a stray, unless it is said to be down, or it and its successor are one machine before and after a reboot.
func (s *State) changeMachine(n *Node) (rebooted bool) {
	former, next := n.asStray(), *n.Successor
	saidDown := n.WasDown && s.Format() >= Format5
	n.Successor, n.WasDown = nil, false
	s.uncover(n)
	// A successor that is no stray was heard at the node's own address. Ports are not compared: a late
	// announcement may have put an older one back since, and the one machine's floor would be reserved twice.
	sameMachine := former.Addr.Addr() == next.Addr.Addr()
	// If it is a stray, that record is the newer, and has followed it through any reboot.
	if i := s.findStray(n.Name, next.Hardware.ID, next.Addr); i >= 0 && s.strays[n.Name][i].Hardware != nil {
		if s.strays[n.Name][i].Cause == StrayRefused {
			return false
		}
		next = s.dropStray(n.Name, i)
		sameMachine = former.Addr == next.Addr
	}
	next.OnTrial = next.OnTrial || former.handsQuarantineTo(next)
	s.adopt(n, next)
	s.awaitConfirmation(n)
	if !sameMachine {
		if !saidDown {
			s.addStray(former)
		}
		return false
	}
	// Only one machine is at that address. But the announcement may have been a late one
	// from before a reboot, so the other's floor is kept until whichever it is has answered.
	n.Guessed = n.Guessed || former.Assumed
	s.reserve(n, max(n.Reserved, former.Floor))
	return true
}

// cancelHandover keeps the node's lease from going to a stray that is said to be off.
func (s *State) cancelHandover(n *Node) {
	if n.Successor != nil && n.Successor.Addr != n.Addr {
		n.Successor = nil
		s.uncover(n)
	}
}
