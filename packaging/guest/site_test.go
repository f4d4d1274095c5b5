//go:build guest

package guest_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/layout"
)

// neighbourFloor is the lowest setting of the site's other node, which is simulated and always wants more.
const neighbourFloor power.Watts = 1200

// The cluster listens on the host's 127.0.0.2, and the guest has a route to nothing else.
const (
	connect = "ip route add 127.0.0.2 via 10.0.2.2\n"
	network = `modprobe -a virtio_pci virtio_net
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
ip address add 127.0.0.1/32 dev lo; ip link set lo up; ip address del 127.0.0.1/8 dev lo
ip address add 10.0.2.15/32 dev eth0; ip link set eth0 up; ip route add 10.0.2.2 dev eth0
` + connect
)

// site is a cluster of the packaged programs. Its node n1 is a guest, and all the rest runs on this machine.
type site struct {
	*node
	t   *testing.T
	dir string
	cap power.Watts
}

// bootSite starts a cluster in which the guest and its neighbour each get half of their ranges.
func bootSite(t *testing.T, m model, mode string) *site {
	s, ports := &site{t: t, dir: t.TempDir(), cap: neighbourFloor + m.max}, layout.Layout{Roots: 3}
	release, err := ports.ClaimLoopback()
	must(t, err)
	t.Cleanup(release)
	s.operate("init", s.in("cluster"), "--nodes", "n[1-2]", "--roots", strings.Join(ports.RootAddrs(0), ","), "--cap", s.cap.String(),
		"--max", (neighbourFloor + m.max - m.floor).String(), "--type", fmt.Sprintf("name=real nodes=n1 min=%v max=%v mode=%s", m.floor, m.max, mode))
	for _, id := range []string{"1", "2", "3"} {
		start(t, s.in("root"+id+".log"), s.command("root", "--id", id, "--create", "--cap", s.cap.String(), "--data", s.in("root"+id))...)
	}
	start(t, s.in("manager.log"), s.command("manager", "--id", "1", "--listen", "127.0.0.2:0")...)
	start(t, s.in("n2.log"), s.command("node", "--name", "n2", "--listen", "127.0.0.2:0")...)
	s.node = bootAlone(t, m, network+m.options(mode)+s.copy("cluster.yaml")+s.copy("nodes/n1.key")+
		"chmod -R go= /etc/wattlease/nodes; chown -R wattlease /etc/wattlease/nodes\n"+
		"systemctl unmask wattlease-node; systemctl enable wattlease-guard wattlease-node",
		"-netdev", "user,id=host,ipv6=off", "-device", "virtio-net-pci,netdev=host,romfile=")
	return s
}

func (s *site) in(name string) string { return filepath.Join(s.dir, name) }

// copy returns the commands that give the guest a file of the cluster directory.
func (s *site) copy(name string) string {
	content, err := os.ReadFile(s.in("cluster/" + name))
	must(s.t, err)
	return writeFile("/etc/wattlease/"+name, string(content))
}

func writeFile(path, content string) string {
	return fmt.Sprintf("mkdir -p %s; cat >%s <<'END'\n%s\nEND\n", filepath.Dir(path), path, strings.TrimSpace(content))
}

func (s *site) command(args ...string) []string {
	return append([]string{"env", "WATTLEASE_CLUSTER=" + s.in("cluster"), "WATTLEASE_DEVICES=" + s.in("devices"),
		"WATTLEASE_TIMEOUT=" + patience.String(), built(s.t, "first/root/usr/bin/wattlease")}, args...)
}

// attempt runs wattlease on this machine, as an admin.
func (s *site) attempt(args ...string) (output string, err error) {
	out, err := exec.CommandContext(s.t.Context(), "env", s.command(args...)[1:]...).CombinedOutput()
	return string(out), err
}

func (s *site) operate(args ...string) string {
	s.t.Helper()
	output, err := s.attempt(args...)
	if err != nil {
		s.t.Fatalf("wattlease %q: %v\n%s", args, err, output)
	}
	return output
}

func read[T any](s *site, args ...string) (answer T) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.operate(append(args, "--json")...)), &answer))
	return answer
}

func (s *site) status() api.Status { return read[api.Status](s, "status") }

// neighbour returns the setting in the neighbour's device.
func (s *site) neighbour() power.Watts {
	state, err := hardware.Inspect(s.in("devices"), "n2")
	must(s.t, err)
	return state.Setting
}

// awaitShare returns once the guest's hardware has had about its share for a while. A guest that lags behind the host loses its lease.
func (s *site) awaitShare() {
	s.t.Helper()
	third := (s.max - s.floor) / 3
	await(s.t, "the guest keeps its share", func() bool {
		limits := s.during(s.runAt("sleep 4"), forever)
		return slices.Min(limits) > s.floor+third && slices.Max(limits) < s.max-third
	})
}
