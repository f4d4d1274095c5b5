package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/layout"
)

// lastRelease is the commit that a rolling upgrade starts from.
const lastRelease = "541ef50"

// buildLastRelease returns its program. A tarball or a shallow clone lacks that commit, and skips the test.
func buildLastRelease(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		shallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output()
		if os.Getenv("CI") != "" && string(shallow) == "false\n" {
			t.Fatalf("the history lacks the last release, %s", lastRelease)
		}
		t.Skipf("it needs a clone that has %s", lastRelease)
	}
	dir := t.TempDir()
	build := exec.Command("bash", "-c", `set -eo pipefail; git -C ../.. archive "$0" | tar -xC "$1"; go build -C "$1" -trimpath -o old ./cmd/wattlease`, lastRelease, dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", lastRelease, err, out)
	}
	return filepath.Join(dir, "old")
}

// daemon is a root, a manager or the agent of some nodes, through its restarts.
type daemon struct {
	*program
	args     []string
	upgraded bool
}

// mixedSite begins as a cluster of the last release, with 3 roots, 3 managers and 4 agents.
type mixedSite struct {
	*site
	old, devices string
	nodes        int
	daemons      map[string][]*daemon // by role
}

// The circuits of a mixedSite are racks, and rows that lie in two enclaves. Each node wants more than any limit leaves it.
const (
	enclaveNodes, rowNodes, rackNodes = 64, 96, 8
	capPerNode, rowPerNode            = 2100, 2000
	rackPerNode                       = 2200
	swinging                          = "0s,3.1kW\n1.3s,2.5kW\n2.1s,2.9kW\n"
)

func nodeRange(first, count int) string { return fmt.Sprintf("n[%04d-%04d]", first+1, first+count) }

func startMixedSite(t *testing.T, old string, nodes int) *mixedSite {
	ports := layout.Layout{Roots: 3, Managers: 3, Nodes: nodes, NodesPerProcess: nodes / 4}
	t.Cleanup(must(ports.ClaimLoopback()))
	s := &mixedSite{old: old, devices: t.TempDir(), nodes: nodes, daemons: map[string][]*daemon{}}
	s.site = &site{t: t, dir: filepath.Join(t.TempDir(), "cluster"), disks: t.TempDir(), addrs: ports.RootAddrs()}
	startCommand(t, exec.Command(old, "init", s.dir, "--nodes", nodeRange(0, nodes), "--cap", fmt.Sprint(nodes*capPerNode, "W"),
		"--enclave-size", fmt.Sprint(enclaveNodes), "--device", "inband", "--roots", strings.Join(s.addrs, ","))).finish(0)
	file, trace := filepath.Join(s.dir, "cluster.yaml"), filepath.Join(s.dir, "trace")
	must(0, os.WriteFile(file, append(must(os.ReadFile(file)), circuitsOf(nodes)...), 0o600))
	must(0, os.WriteFile(trace, []byte(swinging), 0o600))

	listen := func(role layout.Role, n int) string {
		return "--listen=" + ports.Addr(ports.Endpoint(role, n)).String()
	}
	for i := range 3 {
		s.add("root", "--id", fmt.Sprint(i+1), "--data", s.disk(i), "--create")
		s.add("manager", "--id", fmt.Sprint(i+1), listen(layout.Manager, i+1))
	}
	for first := 0; first < nodes; first += nodes / 4 {
		s.add("node", "--name", nodeRange(first, nodes/4), "--devices", s.devices, "--trace", trace, listen(layout.Node, first+1))
	}
	s.awaitWhole()
	return s
}

func circuitsOf(nodes int) string {
	var yaml strings.Builder
	yaml.WriteString("circuits:\n")
	for first := 0; first < nodes; first += rackNodes {
		fmt.Fprintf(&yaml, "  - {name: rack%d, nodes: '%s', limit: %dW}\n", first/rackNodes, nodeRange(first, rackNodes), rackNodes*rackPerNode)
	}
	for first := 0; first+rowNodes <= nodes; first += rowNodes {
		fmt.Fprintf(&yaml, "  - {name: row%d, nodes: '%s', limit: %dW}\n", first/rowNodes, nodeRange(first, rowNodes), rowNodes*rowPerNode)
	}
	return yaml.String()
}

func (s *mixedSite) add(args ...string) {
	d := &daemon{args: args}
	d.program = s.startAs(false, args...)
	s.daemons[args[0]] = append(s.daemons[args[0]], d)
}

// startAs runs a command of this version, or else of the last release.
func (s *mixedSite) startAs(upgraded bool, args ...string) *program {
	if upgraded {
		return s.start(args...)
	}
	cmd := exec.Command(s.old, append(args, "--cluster", s.dir)...)
	cmd.Env = append(os.Environ(), programEnv...)
	return startCommand(s.t, cmd)
}

// restart ends a daemon with a signal, and starts its next run at once.
func (s *mixedSite) restart(d *daemon, signal syscall.Signal) {
	d.signal(signal)
	<-d.ended
	d.program = s.startAs(d.upgraded, d.args...)
	d.await("(root|manager|agent) started")
}

// awaitWhole waits until every daemon takes part, and returns the status then.
func (s *mixedSite) awaitWhole() api.Status {
	absent := func(r api.Root) bool { return r.State != api.RootLeader && r.State != api.RootFollower }
	return s.awaitStatus("every daemon takes part", func(status api.Status) bool {
		return status.Answering == s.nodes && len(status.Managers) == 3 && !slices.ContainsFunc(status.Roots, absent)
	})
}

// versions describes the mix, as in "root 2/3 manager 0/3 node 0/4".
func (s *mixedSite) versions() string {
	var parts []string
	for _, role := range words("root", "manager", "node") {
		old := slices.DeleteFunc(slices.Clone(s.daemons[role]), func(d *daemon) bool { return d.upgraded })
		parts = append(parts, fmt.Sprintf("%s %d/%d", role, len(s.daemons[role])-len(old), len(s.daemons[role])))
	}
	return strings.Join(parts, " ")
}
