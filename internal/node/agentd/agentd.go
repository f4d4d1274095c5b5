// Package agentd is the I/O shell around the agents of one process.
package agentd

import (
	"context"
	"log/slog"
	"net/netip"
	"runtime/debug"

	"wattlease/internal/base/warm"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
)

// bufferPerNode is room in the socket for a few grants, with the kernel's overhead. Up to
// fewNodes, the system's default buffer is more, and huge pages would be mostly empty.
const bufferPerNode, fewNodes = 2 << 10, 50

// heapPerNode is what a node comes to take once it has its whole past.
const heapPerNode = 48 << 10

// Config describes an agent process.
type Config struct {
	Addr  netip.AddrPort // shared by all the nodes
	Nodes []Node

	// The nodes' hardware, in the same order: drivers, or else a rack, which never blocks.
	Drivers []device.Driver
	Rack    device.Rack

	Roots  []string        // each root's IP:port or host:port
	Log    *slog.Logger    // nil for none
	Filter datagram.Filter // only the lab sets it
}

// Node is one of the process's nodes.
type Node struct {
	Name   string
	Key    seal.Key
	Serial uint64 // of Key
}

// Run serves the nodes until ctx ends. Their leases then run out by themselves,
// so an agent that is restarted quickly costs no watts.
func Run(ctx context.Context, config Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	h := &handler{rack: config.Rack, failures: &failures{log: config.Log, nodes: config.Nodes}}
	if err := h.listen(config); err != nil {
		return err
	}
	defer h.Close()
	if config.Rack == nil {
		rack, err := device.Drive(ctx, config.Drivers, h)
		if err != nil {
			return err
		}
		h.rack = rack
	}
	h.start(config.Nodes, h.Roots(), h.Loop)
	config.Log.Info("agent started", "node", config.Nodes[0].Name, "address", h.Addr(), "nodes", len(config.Nodes))
	go tidyMemory(len(config.Nodes))
	return h.Run(ctx, h)
}

// tidyMemory waits for the kernel, and so runs beside the agents: after a restart their leases are already running out.
func tidyMemory(nodes int) {
	debug.FreeOSMemory() // an agent allocates so little from here on that start-up garbage would stay
	if nodes > fewNodes {
		warm.HugePages(uintptr(nodes) * heapPerNode)
	}
}

func (h *handler) listen(config Config) (err error) {
	keys := make(map[string]seal.Key, len(config.Nodes))
	for _, node := range config.Nodes {
		keys[node.Name] = node.Key
	}
	var buffer int
	if len(config.Nodes) > fewNodes {
		buffer = min(len(config.Nodes)*bufferPerNode, datagram.LargeBuffer)
	}
	h.Loop, err = datagram.Listen(datagram.Config{
		Addr: config.Addr, Buffer: buffer, Sealer: seal.ForNodes(keys), Clock: h, Log: config.Log, Filter: config.Filter, Roots: config.Roots,
		Commit: func() error { return h.failure },
	})
	return err
}
