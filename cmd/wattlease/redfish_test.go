package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/mock"
	"wattlease/internal/operator/api"
)

// A bmcSite's nodes all want 3.1 kW. Its device is the quickest that has no timer.
const (
	bmcNodes  = "n[1-8]"
	bmcCap    = 18 * power.Kilowatt
	bmcDevice = "write=500ms,settle=1s,sample=1100ms,window=100ms,error=0.005,bias=0,flag=false"

	// unseenExcess is twice that sensor's error, and its rounding. No reading can show that so small a cut was ignored.
	unseenExcess = 33
)

// bmcSite is 3 roots and a manager as real processes, and a mock hall in this one.
type bmcSite struct {
	*site
	hall *mock.Hall
}

func startBMCSite(t *testing.T, mode string) *bmcSite {
	t.Parallel()
	s := &bmcSite{site: newSite(t, bmcNodes, bmcCap.String(), "--type", "name=bmc nodes="+bmcNodes+" mode="+mode+" device="+bmcDevice)}
	s.hall = must(mock.Start(mock.Config{
		Dir: t.TempDir(), Nodes: must(hostlist.Expand(bmcNodes)), PerBMC: 2, Style: mock.Controls, Min: 1200, Max: 3100, Demand: 3100,
		Settle: 800 * time.Millisecond, Late: 3 * time.Second, Session: time.Hour,
	}))
	t.Cleanup(s.hall.Close)
	s.createRoots()
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	return s
}

// file returns a file of BMCs with more lines, for a machine that has its own directory of that name.
func (s *bmcSite) file(machine, more string) string {
	text := strings.Replace(string(must(os.ReadFile(s.hall.File()))), "state: state", "state: "+machine, 1)
	path := filepath.Join(filepath.Dir(s.hall.File()), machine+".yaml")
	must(0, os.WriteFile(path, []byte(text+more), 0o644))
	return path
}

func (s *bmcSite) startAgent(file string) *program {
	agent := s.start("node", "--redfish", file, "--listen", "127.0.0.1:0")
	agent.await("agent started")
	return agent
}

func kill(p *program) {
	p.signal(syscall.SIGKILL)
	p.exitCode()
}

func (s *bmcSite) change(nodes string, c mock.Change) {
	c.Nodes = must(hostlist.Expand(nodes))
	must(0, s.hall.Apply(c))
}

func (s *bmcSite) await(what string, holds func(states []mock.State, bound power.Watts) bool) {
	s.t.Helper()
	defer func() {
		if s.t.Failed() {
			s.t.Logf("the BMCs: %+v", s.hall.States())
		}
	}()
	eventually(s.t, what, func() bool {
		states := s.hall.States()
		bound, _ := mock.Sum(states)
		return holds(states, bound)
	})
}

// holdCap waits until the nodes have taken the cap. From then on the test fails if, by the BMCs' own account, they can draw more.
func (s *bmcSite) holdCap() {
	s.t.Helper()
	s.await("the nodes have the cap", func(_ []mock.State, bound power.Watts) bool { return bound <= bmcCap && bound > bmcCap*95/100 })
	var watching sync.WaitGroup
	s.t.Cleanup(watching.Wait)
	watching.Go(func() {
		for ; s.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			states := s.hall.States()
			bound, _ := mock.Sum(states)
			if states[0].Fault == mock.Ignore {
				bound -= unseenExcess
			}
			if bound > bmcCap {
				s.t.Errorf("the nodes can draw %v under a cap of %v: %+v", bound, bmcCap, states)
				return
			}
		}
	})
}

// moveWatts idles all but n[7-8], and waits until those have the watts.
func (s *bmcSite) moveWatts() {
	s.t.Helper()
	s.change("n[3-6]", mock.Change{Demand: new(power.Watts(1250))})
	s.await("busy nodes are raised", func(states []mock.State, _ power.Watts) bool { return states[7].Limit > 2600 })
}

func TestAPilotOnBMCs(t *testing.T) {
	s := startBMCSite(t, "watch")
	if out := start(t, "device", "check", "--redfish", s.hall.File()).finish(0); !strings.Contains(out, "nodes: \"n[1-8]\"\n    min: 1.2kW\n    max: 3.1kW") {
		t.Errorf("the check printed:\n%s", out)
	}
	agent := s.startAgent(s.file("a", ""))
	s.awaitStatus("every node answers", func(status api.Status) bool { return status.Answering == 8 })
	s.run(exitRefused, words("node", "set", bmcNodes, "--mode", "enforce"), "file of BMCs")
	s.run(0, words("cap", "set", "15kW", "--dry-run"), "follow a lowering within 6s")
	if slices.ContainsFunc(s.hall.States(), func(n mock.State) bool { return n.Writes > 0 }) {
		t.Errorf("watched nodes were written to: %+v", s.hall.States())
	}

	kill(agent)
	agent = s.startAgent(s.file("a", "enforce: "+bmcNodes+"\n"))
	s.await("the nodes are capped", func(states []mock.State, _ power.Watts) bool {
		return !slices.ContainsFunc(states, func(n mock.State) bool { return n.Limit == 0 })
	})
	s.run(0, words("node", "set", bmcNodes, "--mode", "enforce"), "enforced")
	s.holdCap()

	s.run(exitBadInput, words("device", "restore", "n1", "--redfish", s.file("a", "")), "retired: ")
	kill(agent)
	file := s.file("a", "enforce: "+bmcNodes+"\nretired: n1\n")
	s.startAgent(file)
	s.run(0, words("device", "restore", "n1", "--redfish", file), "restored n1")
	s.await("only that node is uncapped", func(states []mock.State, _ power.Watts) bool { return states[0].Limit == 0 && states[1].Uncaps == 0 })
}

func TestABMCThatIgnoresACutFreesNothingAndIsCaught(t *testing.T) {
	s := startBMCSite(t, "enforce")
	s.startAgent(s.file("a", ""))
	s.holdCap()
	s.run(0, words("job", "start", "first", "n[1-4]", "--priority", "high"))
	s.await("the job has the watts", func(states []mock.State, _ power.Watts) bool { return states[0].Limit > 2800 })
	// Its node goes on drawing what it had, so the watts of its cut must not go to the job.
	s.change("n1", mock.Change{Fault: mock.Ignore})
	s.run(0, words("job", "end", "first"))
	s.run(0, words("job", "start", "urgent", "n[5-8]", "--priority", "high"))
	s.awaitStatus("it is caught", func(status api.Status) bool {
		return slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "devices_departing" && w.Nodes == "n1" })
	})
	s.await("there is room for its highest setting", func(states []mock.State, bound power.Watts) bool {
		return bound-states[0].Bound+3100 <= bmcCap && states[7].Limit > 2500
	})
}

func TestASilentBMCThatWasNeverCappedHasRoom(t *testing.T) {
	s := startBMCSite(t, "enforce")
	s.change("n1", mock.Change{Fault: mock.Silent})
	s.startAgent(s.file("a", ""))
	s.awaitWarning("silent_nodes_hold", "n[1-2]")
	s.holdCap()
	s.moveWatts()
	s.run(0, words("cap", "set", "17kW"), "enforced")
}

func TestBMCsMoveToAnotherMachineOnlyByCommand(t *testing.T) {
	s := startBMCSite(t, "enforce")
	first, other := s.startAgent(s.file("a", "")), s.file("b", "")
	s.holdCap()
	s.await("an idle node would be cut", func(states []mock.State, _ power.Watts) bool { return states[2].Limit > 1800 })
	kill(first)
	uninvited := s.startAgent(other)
	uninvited.await("nodes are left alone")
	kill(uninvited)

	start(t, "device", "adopt", bmcNodes, "--redfish", other).finish(0)
	before := s.hall.States()[2].Writes
	s.startAgent(other)
	s.moveWatts()
	// Until the new agent has had a grant, the old one would rightly get its nodes back.
	s.await("the new agent has written", func(states []mock.State, _ power.Watts) bool { return states[2].Writes > before })
	s.startAgent(s.file("a", "")).await("nodes are left alone")
}
