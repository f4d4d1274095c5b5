package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/node/hardware"
)

// machine returns a cluster directory with the cluster file and only these others.
func machine(t *testing.T, from string, files ...string) string {
	dir := t.TempDir()
	for _, name := range append(files, "cluster.yaml") {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(0, os.Link(filepath.Join(from, name), filepath.Join(dir, name)))
	}
	return dir
}

func TestRolesStartByHandWithOnlyTheirOwnKeys(t *testing.T) {
	t.Parallel()
	s := newSite(t, "gpu-a,login[01-63]", "100kW")
	dir, devices := s.dir, t.TempDir()

	own := machine(t, dir, "nodes/gpu-a.key")
	node := func(name string) *program {
		return start(t, "node", "--cluster", own, "--name", name, "--devices", devices, "--listen", "127.0.0.1:0", "--demand", "2.5kW")
	}
	agent := node("gpu-a")
	start(t, "manager", "--id", "1", "--listen", "127.0.0.1:0", "--cluster", machine(t, dir, "managers/lease.key"))
	for i := range s.addrs {
		start(t, "root", "--id", strconv.Itoa(i+1), "--create", "--cap", "100kW", "--data", t.TempDir(),
			"--cluster", machine(t, dir, "ca.pem", "roots/lease.key", "roots/tls.pem"))
	}
	agent.await("agent started")
	device := func() hardware.State { return showDevice(t, devices, "gpu-a") }
	eventually(t, "the node has what it wants", func() bool { return device().Setting >= 2500 })

	for name, advice := range map[string]string{"gpu-a": "another agent", "login01": "wattlease node-key"} {
		if out := node(name).finish(exitBadInput); !strings.Contains(out, advice) {
			t.Errorf("as %s: %s", name, out)
		}
	}
	agent.signal(syscall.SIGKILL)
	agent.finish(-1)
	eventually(t, "the node is at its floor", func() bool { return device().Setting == 1200 })
	node("gpu-a")
	eventually(t, "its next agent, on another port, has the watts back", func() bool { return device().Setting >= 2500 })
}

func TestADeviceIsChosenAndHeldByHand(t *testing.T) {
	t.Parallel()
	s, devices := newSite(t, "n[01-64]", "100kW"), t.TempDir()
	node := func(flags ...string) *program {
		return s.start(append([]string{"node", "--name", "n01", "--devices", devices, "--listen", "127.0.0.1:0"}, flags...)...)
	}
	for flag, advice := range map[string]string{"--device=rapl": "inband", "--device=settle=61s": "1m0s", "--max=1kW": "--max"} {
		if out := node(flag).finish(exitBadInput); !strings.Contains(out, advice) {
			t.Errorf("with %s: %s", flag, out)
		}
	}
	s.createRoots()
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	node("--device", "inband", "--max", "2kW").await("agent started")
	device := func() hardware.State { return showDevice(t, devices, "n01") }
	eventually(t, "the node has all that its hardware takes", func() bool { return device().Setting == 2000 })
	start(t, "device", "hold", "n01", "1.5kW", "--devices", devices).finish(0)
	if d := device(); d.Setting != 1500 || d.Hold != 1500 || d.SettleUS != 100_000 {
		t.Errorf("when held: %+v", d)
	}
	start(t, "device", "release", "--devices", devices).finish(0)
	eventually(t, "the node obeys its grants again", func() bool { return device().Setting == 2000 })
}
