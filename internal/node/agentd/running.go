package agentd

import (
	"context"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// runningGap gives the roots several chances to hear the machine before they believe its silence.
const runningGap = time.Second

// SayRunning tells the roots until ctx ends that the first node's machine has power. It needs no device, and leaves the agent's port free.
func SayRunning(ctx context.Context, config Config) error {
	node := config.Nodes[0]
	loop, err := datagram.Listen(datagram.Config{
		Addr: netip.AddrPortFrom(config.Addr.Addr(), 0), Sealer: seal.ForNodes(map[string]seal.Key{node.Name: node.Key}),
		Log: config.Log, Roots: config.Roots, Directory: config.Directory, Network: config.Network,
	})
	if err != nil {
		return err
	}
	defer loop.Close()
	return loop.Run(ctx, &beacon{loop: loop, message: wire.Running{Node: node.Name, Serial: node.Serial}})
}

type beacon struct {
	loop    *datagram.Loop
	message wire.Running
	due     clock.Time
}

func (b *beacon) Receive(clock.Time, netip.AddrPort, wire.Message) {}

func (b *beacon) Step(now clock.Time) clock.Time {
	if now >= b.due {
		b.due = now.Add(runningGap)
		for _, root := range b.loop.Roots() {
			b.loop.Send(root, &b.message)
		}
	}
	return b.due
}
