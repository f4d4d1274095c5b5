package seal

import (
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

// HandleOf returns the handle that a sealed message is likely to have once it is opened, or 0.
func (s *Sealer) HandleOf(sealed []byte) wire.Handle {
	if c := s.nodes[string(Node(sealed))]; c != nil {
		return c.handle
	}
	return 0
}

// Warm starts to fetch from memory what it takes to seal or open a message with that handle.
func (s *Sealer) Warm(h wire.Handle) {
	if h != 0 {
		cache.Warm(s.byHandle[h-1])
	}
}

// channelFor is channelOf for a message that is to be sent.
func (s *Sealer) channelFor(route wire.Route, m wire.Message) (c *channel, known bool) {
	if handle := handleIn(m); handle != nil && *handle != 0 {
		c = s.byHandle[*handle-1]
		if cache.Warm(c); s.secret == nil || c.serial == route.Serial {
			return c, true
		}
	}
	return channelOf(s, route, route.From, route.Node)
}
