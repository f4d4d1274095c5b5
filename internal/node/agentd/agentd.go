// Package agentd is the I/O shell around the agents of one process.
package agentd

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"

	"wattlease/internal/base/clock"
	"wattlease/internal/node/agent"
	"wattlease/internal/node/hardware"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// Config describes an agent process. Addrs and Keys follow the order of the
// rack's devices.
type Config struct {
	Rack   *hardware.Rack
	Addrs  []netip.AddrPort
	Keys   []seal.Key
	Roots  []netip.AddrPort
	Log    *slog.Logger    // nil for none
	Filter datagram.Filter // only the lab sets it
}

// Run serves the nodes until ctx ends. Their leases then run out by themselves,
// so an agent that is restarted quickly costs no watts.
func Run(ctx context.Context, config Config) error {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	h := &handler{rack: config.Rack, devices: config.Rack.Devices()}
	keys := make(map[string]seal.Key, len(h.devices))
	for i, d := range h.devices {
		keys[d.Name()] = config.Keys[i]
	}
	loop, err := datagram.Listen(datagram.Config{
		Addrs: config.Addrs, Sealer: seal.ForNodes(keys), Clock: config.Rack,
		Log: config.Log, Filter: config.Filter,
		Commit: config.Rack.Commit, // so that no write is acknowledged before it lands
	})
	if err != nil {
		return err
	}
	defer loop.Close()
	for i, d := range h.devices {
		h.agents = append(h.agents, agent.New(agent.Config{Node: d.Name(), Run: rand.Uint64() | 1, Roots: config.Roots}, d, loop.Outbox(i)))
	}
	config.Log.Info("agent started", "node", h.devices[0].Name(), "address", loop.Addr(0), "nodes", len(h.devices))
	debug.FreeOSMemory() // an agent allocates so little from here on that start-up garbage would stay
	return loop.Run(ctx, h)
}

type handler struct {
	rack    *hardware.Rack
	devices []*hardware.Device
	agents  []*agent.Agent
	due     clock.Time
}

func (h *handler) Receive(_ clock.Time, socket int, from netip.AddrPort, m wire.Message) {
	if m.Route().Node == h.devices[socket].Name() { // the process holds its other nodes' keys too
		h.agents[socket].Receive(from, m)
	}
}

func (h *handler) Step(now clock.Time) clock.Time {
	if now >= h.due {
		h.due = h.rack.NextRefresh()
		for _, a := range h.agents {
			a.Tick()
		}
	}
	return h.due
}
