package agentd

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/version"
	"wattlease/internal/base/warm"
	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/wire"
)

// maxGrants bounds the grants that wait to be delivered.
const maxGrants = 64

// handler steps each agent when it has news or has asked to be stepped.
type handler struct {
	*datagram.Loop
	*failures
	rack    device.Rack
	failure error // of the rack

	agents []hosted
	places map[string]int // in agents, by node
	dues   clock.Dues     // of their next steps, on the rack's clock; 0 for those that have news
	ready  []int          // scratch space

	grants []receivedGrant // wait for the end of the turn's reading, so that their agents' memory can be loaded ahead
}

type hosted struct {
	*agent.Agent
	device device.Device
	memory warmer // the device's; nil if it has none to load
}

type warmer interface{ Warm(warm.Depth) }

type receivedGrant struct {
	from netip.AddrPort
	wire.Grant
}

// start gives each of the rack's devices its agent.
func (h *handler) start(nodes []Node, roots []netip.AddrPort, out wire.Outbox) {
	h.agents, h.places, h.dues = make([]hosted, len(nodes)), make(map[string]int, len(nodes)), make(clock.Dues, len(nodes))
	for i, d := range h.rack.Devices() {
		own := agent.Config{Node: nodes[i].Name, Serial: nodes[i].Serial, Version: version.String(), Run: rand.Uint64() | 1, Roots: roots}
		own.Failed = func(err error) { h.Failed(i, err) }
		memory, _ := d.(warmer)
		h.agents[i], h.places[own.Node] = hosted{agent.New(own, d, out), d, memory}, i
	}
}

func (h *handler) Now() clock.Time { return h.rack.Now() }

// Receive gets messages only for nodes whose keys the process holds.
func (h *handler) Receive(_ clock.Time, from netip.AddrPort, m wire.Message) {
	g, isGrant := m.(*wire.Grant)
	if !isGrant || len(h.grants) == maxGrants {
		h.deliverGrants() // so that messages keep their order
	}
	if !isGrant {
		h.deliver(h.places[m.Route().Node], from, m)
		return
	}
	h.grants = append(h.grants, receivedGrant{from, *g})
	h.grants[len(h.grants)-1].Stays = slices.Clone(g.Stays)
}

func (h *handler) deliverGrants() {
	h.ready = h.ready[:0]
	for i := range h.grants {
		h.ready = append(h.ready, h.places[h.grants[i].Node])
	}
	h.eachReady(func(i, place int) { h.deliver(place, h.grants[i].from, &h.grants[i].Grant) })
	h.grants = h.grants[:0]
}

func (h *handler) deliver(i int, from netip.AddrPort, m wire.Message) {
	h.agents[i].Receive(from, m)
	h.changed(i)
}

// Step goes round until no agent has news, so that a write which lands at once is
// acknowledged in the same turn.
func (h *handler) Step(now clock.Time) clock.Time {
	h.deliverGrants()
	for by := now; ; by = 0 { // later rounds are for news alone, or they might never end
		var racks, agents clock.Time
		racks, h.failure = h.rack.Advance(h.changed)
		h.ready, agents = h.dues.Split(by, h.ready[:0])
		if len(h.ready) == 0 || h.failure != nil {
			return min(racks, agents)
		}
		h.eachReady(func(_, i int) { h.step(i, now) })
	}
}

func (h *handler) changed(i int) { h.dues[i] = 0 }

// eachReady calls work for each of the ready places, with its agent's memory loaded.
func (h *handler) eachReady(work func(i, place int)) {
	for _, i := range h.ready {
		warm.Up(&h.agents[i])
	}
	warm.Each(h.ready, h.warm, work)
}

func (h *handler) warm(i int, depth warm.Depth) {
	a := &h.agents[i]
	if a.Warm(depth); a.memory != nil {
		a.memory.Warm(depth)
	}
}

// step takes the device's clock to run at the rack's rate. If it drifts, the next step
// is out by a few percent of the wait, which is at most the time between samples.
func (h *handler) step(i int, now clock.Time) {
	due := h.agents[i].Step()
	if due != clock.Never {
		due = now.Add(max(due.Sub(h.agents[i].device.Now()), 0))
	}
	h.dues[i] = due
}
