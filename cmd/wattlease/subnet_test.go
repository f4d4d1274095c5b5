package main

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/protocol/datagram"
	"wattlease/internal/testutil/netns"
)

// stockKernel gives the programs that a test starts no larger buffers than a stock kernel would.
const stockKernel = "WATTLEASE_TEST_STOCK_KERNEL"

func init() {
	if os.Getenv(stockKernel) != "" {
		datagram.BufferLimit = netns.StockBuffer
	}
}

func TestAManagerWorksOnWithAThirdOfItsSubnetPoweredOff(t *testing.T) {
	// Each machine that will die stands for several nodes, few enough that the kernel
	// queues all their datagrams as it would for machines of their own.
	const nodes, dead, perMachine, managerPort = 768, 250, 10, 7411
	netns.Run(t, func() {
		t.Setenv(stockKernel, "1")
		s := newSite(t, fmt.Sprintf("n[001-%d]", nodes), "2MW")
		s.createRoots()
		agents := func(machine, first, last int) *program {
			netns.PowerOn(t, netns.Machine(machine))
			return s.start("node", "--name", fmt.Sprintf("n[%03d-%03d]", first, last), "--devices", t.TempDir(),
				"--listen", netip.AddrPortFrom(netns.Machine(machine), 7401).String())
		}
		var doomed []*program
		for first := 1; first <= dead; first += perMachine {
			doomed = append(doomed, agents(len(doomed), first, first+perMachine-1))
		}
		agents(len(doomed), dead+1, nodes)
		manager := s.start("manager", "--id", "1", "--listen", netip.AddrPortFrom(netns.Here, managerPort).String())
		eventually(t, "every node answers", func() bool { return s.status().Answering == nodes })

		for machine, p := range doomed {
			p.signal(syscall.SIGKILL)
			p.finish(-1)
			netns.PowerOff(t, netns.Machine(machine))
		}
		eventually(t, "more waits for ARP than one socket holds", func() bool {
			return netns.Waiting(t, managerPort) >= 2*netns.StockBuffer // the kernel allows twice what is asked
		})
		s.start("cap", "set", "1.5MW").finish(0)
		eventually(t, "the living share what the floors of the dead leave", func() bool {
			status := s.status()
			return status.Answering == nodes-dead && status.DrawW > (1_500_000-dead*1200)*99/100
		})
		if log := manager.String(); strings.Contains(log, "resource temporarily unavailable") || strings.Contains(log, "send buffers") {
			t.Errorf("the kernel refused datagrams:\n%s", log)
		}
	})
}
