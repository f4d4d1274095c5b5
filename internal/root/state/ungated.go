package state

// A guard that runs in a pod cannot keep other pods waiting, so its machine may run them with no limit after a reboot. The
// roots see only that it has fallen silent. So it counts at all that it can draw from then on, as unlimited.go describes.

// IsUngated reports whether the node's machine is such a one.
func (n *Node) IsUngated() bool { return n.Hardware != nil && n.Hardware.Ungated }

// recordBoots takes the nodes that may be booting.
func (s *State) recordBoots(names []string) {
	for _, name := range names {
		if n := s.nodes[name]; n != nil && n.IsUngated() {
			n.Unlimited = max(n.Unlimited, s.mostDrawn(name, n.Hardware))
			s.reserve(n, n.Reserved)
			s.followLimit(n)
		}
	}
}
