package seal

import (
	"hash/maphash"
	"math/bits"

	"wattlease/internal/base/cache"
	"wattlease/internal/protocol/wire"
)

func (s *Sealer) keepNode(c *channel) {
	s.byHandle = append(s.byHandle, c)
	c.handle, c.other = wire.Handle(len(s.byHandle)), s.nodes[c.node]
	s.nodes[c.node] = c
}

// handleIn returns nil for a kind of message that has no handle.
func handleIn(m wire.Message) *wire.Handle {
	switch m := m.(type) {
	case *wire.Report:
		return &m.Handle
	case *wire.Grant:
		return &m.Handle
	}
	return nil
}

// hintsPerNode makes two names seldom share a hint.
const hintsPerNode = 16

var hintSeed = maphash.MakeSeed()

// hintFor returns where the handle of the last node with a name like this is kept. A map of thousands of
// names waits for memory three times in a row. Hints wait once, and those of a whole batch wait together.
func (s *Sealer) hintFor(node []byte) *wire.Handle {
	return &s.hints[maphash.Bytes(hintSeed, node)&uint64(len(s.hints)-1)]
}

// HandleOf returns the handle that a sealed message is likely to have once it is opened, or 0.
func (s *Sealer) HandleOf(sealed []byte) wire.Handle {
	if wanted := hintsPerNode * len(s.byHandle); len(s.hints) < wanted {
		s.hints = make([]wire.Handle, 1<<bits.Len(uint(wanted)))
	}
	if node := Node(sealed); len(node) > 0 {
		return *s.hintFor(node)
	}
	return 0
}

// keyed returns the channel that has a handle, if that is for a route's key. The caller vouches for the name.
func (s *Sealer) keyed(h wire.Handle, route wire.Route) *channel {
	if h != 0 && (s.secret == nil || s.byHandle[h-1].serial == route.Serial) {
		return s.byHandle[h-1]
	}
	return nil
}

// channelFrom is channelOf for a message that has arrived.
func (s *Sealer) channelFrom(route wire.Route, node []byte) (c *channel, known bool) {
	if !route.HasNode() || route.To == wire.RoleHall {
		return channelOf(s, route, route.To, node)
	}
	hint := s.hintFor(node)
	if c = s.keyed(*hint, route); c != nil && c.node == string(node) {
		return c, true
	}
	if c, known = channelOf(s, route, route.To, node); c != nil {
		*hint = c.handle
	}
	return c, known
}

// Warm fetches from memory a part of what it takes to seal or open a message with that handle.
func (s *Sealer) Warm(h wire.Handle, part cache.Part) {
	switch {
	case h == 0:
	case part == cache.Value:
		cache.Warm(s.byHandle[h-1])
	default:
		cache.WarmText(s.byHandle[h-1].node)
	}
}

// channelFor is channelOf for a message that is to be sent.
func (s *Sealer) channelFor(route wire.Route, m wire.Message) (c *channel, known bool) {
	if handle := handleIn(m); handle != nil {
		if c = s.keyed(*handle, route); c != nil {
			return c, true
		}
	}
	return channelOf(s, route, route.From, route.Node)
}
