package main

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/agentd"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

func TestAnAgentOutlastsItsGuards(t *testing.T) {
	var c nodeAgentCommand
	c.Devices = t.TempDir()
	root, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer root.Close()
	agents := agentd.Config{
		Addr: netip.MustParseAddrPort("127.0.0.1:0"), Nodes: []agentd.Node{{Name: "n1"}},
		Roots: []string{root.LocalAddr().String()}, Log: slog.New(slog.DiscardHandler),
	}
	ctx, stop := context.WithCancel(t.Context())
	socket, ended := filepath.Join(c.Devices, "s"), make(chan error)
	go func() { ended <- c.serveGuarded(ctx, socket, agents) }()
	await := func(kind wire.Kind) {
		for packet := make([]byte, 2000); ; {
			n, _, err := root.ReadFrom(packet)
			if must(t, err); seal.Kind(packet[:n]) == kind {
				return
			}
		}
	}
	await(wire.KindRunning)

	listener, err := net.Listen(link.Network, socket)
	must(t, err)
	defer listener.Close()
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1, Max: 2}, Device: datasheet.Ideal, Mode: datasheet.Watch}
	for _, greeting := range []link.Status{{Failure: "not yet"}, {Hardware: sheet.Described(1)}, {Hardware: sheet.Described(1)}} {
		conn, err := listener.Accept()
		must(t, err)
		must(t, (&link.Conn{Conn: conn}).Send(greeting))
		if greeting.Failure == "" {
			await(wire.KindAnnounce)
		}
		conn.Close()
	}
	stop()
	must(t, <-ended)
}
