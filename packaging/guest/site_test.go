//go:build guest

package guest_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/verify/lab/layout"
)

// The neighbour is a simulated node that always wants its highest setting.
const neighbourFloor, neighbourMax power.Watts = 1200, 3100

// site is a cluster on this machine, of the packaged binary. The guest is its node n1, and the neighbour is n2.
type site struct {
	t   *testing.T
	dir string
}

func (s *site) in(name string) string { return filepath.Join(s.dir, name) }

func (s *site) read(name string) string {
	content, err := os.ReadFile(s.in(name))
	must(s.t, err)
	return string(content)
}

func (s *site) command(args ...string) []string {
	return append([]string{"env", "WATTLEASE_CLUSTER=" + s.in("cluster"), "WATTLEASE_DEVICES=" + s.in("devices"),
		"WATTLEASE_TIMEOUT=" + patience.String(), built(s.t, "first/root/usr/bin/wattlease")}, args...)
}

// try runs wattlease as an admin.
func (s *site) try(args ...string) (output string, err error) {
	out, err := exec.CommandContext(s.t.Context(), "env", s.command(args...)[1:]...).CombinedOutput()
	return string(out), err
}

func (s *site) run(args ...string) string {
	s.t.Helper()
	output, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("wattlease %q: %v\n%s", args, err, output)
	}
	return output
}

// newSite writes the cluster's directory, with further arguments for `wattlease init`.
func newSite(t *testing.T, args ...string) *site {
	s, ports := &site{t, t.TempDir()}, layout.Layout{Roots: 3}
	release, err := ports.ClaimLoopback()
	must(t, err)
	t.Cleanup(release)
	s.run(append([]string{"init", s.in("cluster"), "--nodes", "n[1-2]", "--roots", strings.Join(ports.RootAddrs(), ",")}, args...)...)
	return s
}

// start starts all but the guest, with further arguments for the neighbour's agent.
func (s *site) start(neighbour ...string) {
	for _, id := range []string{"1", "2", "3"} {
		start(s.t, s.in("root"+id+".log"), s.command("root", "--id", id, "--create", "--data", s.in("root"+id))...)
	}
	start(s.t, s.in("manager.log"), s.command("manager", "--id", "1", "--listen", "127.0.0.2:0")...)
	start(s.t, s.in("n2.log"), s.command(append([]string{"node", "--name", "n2", "--listen", "127.0.0.2:0"}, neighbour...)...)...)
}

// nodeFiles returns the commands that give the guest its part of the cluster's directory.
func (s *site) nodeFiles() string {
	return "mkdir -p /etc/wattlease/nodes\n" +
		writeFile("/etc/wattlease/cluster.yaml", s.read("cluster/cluster.yaml")) +
		writeFile("/etc/wattlease/nodes/n1.key", s.read("cluster/nodes/n1.key")) +
		"chmod -R go= /etc/wattlease/nodes; chown -R wattlease /etc/wattlease/nodes\n"
}

func writeFile(path, content string) string {
	return fmt.Sprintf("mkdir -p %s; cat >%s <<'END'\n%s\nEND\n", filepath.Dir(path), path, strings.TrimSpace(content))
}

// neighbour returns the setting in the neighbour's device, or 0 until it has one.
func (s *site) neighbour() power.Watts {
	state, _ := hardware.Inspect(s.in("devices"), "n2")
	return state.Setting
}
