package seal

import "wattlease/internal/base/warm"

// warming is scratch space.
type warming struct {
	names [][]byte
	found []*channel
}

// Warm loads what Open will use for the nodes' messages in some datagrams. It believes and keeps nothing.
// With thousands of keys, Open would wait for memory six times for each. In these short loops the waits overlap.
func (s *Sealer) Warm(datagrams [][]byte) {
	names, found := s.warming.names[:0], s.warming.found[:0]
	for _, datagram := range datagrams {
		for len(datagram) > 0 {
			var sealed []byte
			sealed, datagram = Split(datagram)
			names = append(names, Node(sealed))
		}
	}
	for _, name := range names {
		if c := s.nodes[string(name)]; c != nil {
			found = append(found, c)
		}
	}
	for _, c := range found {
		warm.Up(c)
	}
	for _, c := range found {
		warm.Keep(warm.Ends(c.heard))
	}
	for _, c := range found {
		if len(c.heard) > 0 {
			warm.Keep(warm.Ends(c.heard[0].seen))
		}
	}
	s.warming = warming{names, found}
}
