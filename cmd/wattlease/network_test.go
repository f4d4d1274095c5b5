package main

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/testutil/netns"
)

// These describe another kernel to the programs that a test starts.
const (
	stockKernel = "WATTLEASE_TEST_STOCK_KERNEL" // if set, socket buffers are no larger than a stock kernel's
	otherProc   = "WATTLEASE_TEST_PROC"         // a directory that stands for /proc
)

func init() {
	if os.Getenv(stockKernel) != "" {
		datagram.BufferLimit = netns.StockBuffer
	}
	datagram.ProcDir = cmp.Or(os.Getenv(otherProc), datagram.ProcDir)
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

func TestAFullNeighbourTableIsLoggedAndShownInStatus(t *testing.T) {
	t.Setenv(otherProc, netns.ProcWithFullNeighbourTable(t))
	s := newSite(t, "n[01-64]", "150kW")
	for _, p := range append(s.createRoots(), s.start("manager", "--id", "7", "--listen", "127.0.0.1:0")) {
		p.await("neighbour table is too small.*gc_thresh3=1024")
	}
	eventually(t, "status names both machines", func() bool {
		return slices.ContainsFunc(s.status().Warnings, func(w api.Warning) bool {
			return w.Code == "neighbour_table_small" && strings.Contains(w.Text, "root (1024 entries), manager 7 (1024 entries)")
		})
	})
}

func TestARootsNameThatDoesNotResolveStopsNoAgentOrManager(t *testing.T) {
	netns.Run(t, func() { // so that no name server is asked
		s := newSite(t, "n[01-64]", "150kW")
		s.createRoots()
		lost := s.addrs[(s.leader()+1)%len(s.addrs)]
		dir := machine(t, s.dir, "managers/lease.key", "nodes/n01.key")
		file := filepath.Join(dir, "misspelt.yaml")
		content := string(must(os.ReadFile(filepath.Join(dir, "cluster.yaml"))))
		must(0, os.WriteFile(file, []byte(strings.Replace(content, lost, "gone.invalid", 1)), 0o600))

		devices := t.TempDir()
		manager := start(t, "manager", "--id", "1", "--cluster", file)
		agent := start(t, "node", "--name", "n01", "--devices", devices, "--cluster", file)
		manager.await("does not resolve.*gone.invalid")
		agent.await("does not resolve.*gone.invalid")
		eventually(t, "the node is above its floor", func() bool { return showDevice(t, devices, "n01").Setting > 1200 })
	})
}
