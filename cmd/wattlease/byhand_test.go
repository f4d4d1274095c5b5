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
		start(t, "root", "--id", strconv.Itoa(i+1), "--create", "--data", t.TempDir(),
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
