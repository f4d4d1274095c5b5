package main

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/testutil/netns"
)

// These describe another kernel to the programs that a test starts.
const (
	bufferLimit = "WATTLEASE_TEST_BUFFER_LIMIT" // the largest socket buffer, in bytes
	otherProc   = "WATTLEASE_TEST_PROC"         // a directory that stands for /proc
)

func init() {
	if limit := os.Getenv(bufferLimit); limit != "" {
		datagram.BufferLimit = must(strconv.Atoi(limit))
	}
	datagram.ProcDir = cmp.Or(os.Getenv(otherProc), datagram.ProcDir)
}

func TestAManagerWorksOnWithAThirdOfItsSubnetPoweredOff(t *testing.T) {
	// Each machine that will die stands for several nodes, few enough that the kernel
	// queues all their datagrams as it would for machines of their own.
	const nodes, dead, perMachine, managerPort = 768, 250, 10, 7411
	netns.Run(t, func() {
		t.Setenv(bufferLimit, strconv.Itoa(netns.StockBuffer))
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

		netns.Accumulate(t, func() {
			for machine, p := range doomed {
				p.signal(syscall.SIGKILL)
				p.finish(-1)
				netns.PowerOff(t, netns.Machine(machine))
			}
			eventually(t, "more waits for ARP than one socket holds", func() bool { return overfull(t, managerPort, netns.StockBuffer) })
		})
		s.start("cap", "set", "1.5MW").finish(0)
		eventually(t, "the living share what the floors of the dead leave", func() bool {
			status := s.status()
			return status.Answering == nodes-dead && status.DrawW > (1_500_000-dead*1200)*99/100
		})
		wantNothingRefused(t, manager)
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

// A root repeats a lower offer to each enclave until it is answered. About 25 enclaves
// fill a stock buffer; this has four, and a buffer that is smaller still.
func TestARootWorksOnWithItsManagersPoweredOff(t *testing.T) {
	const nodes, names, buffer, managers, firstPort = 256, "n[001-256]", 8 << 10, 2, 7501
	netns.Run(t, func() {
		s := &site{t: t, dir: filepath.Join(t.TempDir(), "cluster"), disks: t.TempDir()}
		for i := range uint16(3) {
			s.addrs = append(s.addrs, netip.AddrPortFrom(netns.Here, firstPort+i).String())
		}
		start(t, "init", s.dir, "--nodes", names, "--cap", "750kW", "--enclave-size", "64", "--roots", strings.Join(s.addrs, ",")).finish(0)
		t.Setenv(bufferLimit, strconv.Itoa(buffer))
		roots := s.createRoots()
		t.Setenv(bufferLimit, "")
		s.start("node", "--name", names, "--devices", t.TempDir(), "--listen", netip.AddrPortFrom(netns.Here, 20000).String())
		manager := func(machine int) *program {
			netns.PowerOn(t, netns.Machine(machine))
			return s.start("manager", "--id", fmt.Sprint(machine+1), "--listen", netip.AddrPortFrom(netns.Machine(machine), 7410).String())
		}
		// A leader that is new, or has given the managers up, sends them nothing. After such a stall, more machines must fail.
		var lowering *program
		used := 0
		failMachines := func() (filled bool) {
			s.start("cap", "set", "750kW", "--no-wait").finish(0)
			doomed := map[int]*program{}
			for ; len(doomed) < managers; used++ {
				doomed[used] = manager(used)
			}
			s.awaitStatus("every manager has work", func(status api.Status) bool {
				busy := slices.DeleteFunc(status.Managers, func(m api.Manager) bool { return m.Enclaves == 0 || doomed[m.ID-1] == nil })
				return len(busy) == managers && status.DrawW > 700_000
			})
			for _, p := range doomed { // all at once, or the root would move their enclaves
				p.signal(syscall.SIGKILL)
			}
			for machine := range doomed {
				netns.PowerOff(t, netns.Machine(machine))
			}
			lowering = s.start("cap", "set", "500kW")
			eventually(t, "the root has done with its offers", func() bool {
				filled = slices.ContainsFunc([]uint16{0, 1, 2}, func(i uint16) bool { return overfull(t, firstPort+i, buffer) })
				return filled || strings.Contains(lowering.String(), "enforced after")
			})
			return filled
		}
		netns.Accumulate(t, func() { eventually(t, "more waits for ARP than one socket holds", failMachines) })
		manager(used)
		lowering.finish(0)
		eventually(t, "the new manager serves every node", func() bool { return s.status().Answering == nodes })
		wantNothingRefused(t, roots...)
	})
}

// overfull reports whether a port has as much waiting to be sent as one socket takes.
func overfull(t *testing.T, port uint16, buffer uint64) bool {
	return netns.Waiting(t, port) >= 2*buffer // the kernel allows twice what is asked
}

func wantNothingRefused(t *testing.T, programs ...*program) {
	t.Helper()
	for _, p := range programs {
		if log := p.String(); strings.Contains(log, syscall.EAGAIN.Error()) || strings.Contains(log, "send buffers") {
			t.Errorf("the kernel refused datagrams:\n%s", log)
		}
	}
}
