// Package netns gives a test a subnet of its own, on which machines can be powered off.
package netns

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"wattlease/internal/testutil/installed"
)

// StockBuffer is the largest socket buffer that a stock kernel gives an ordinary user.
const StockBuffer = 208 << 10

// inside is set in the environment of a test that runs in its own namespace.
const inside = "WATTLEASE_TEST_IN_NETNS"

// The subnet is one end of a veth pair. Nothing on the other end answers ARP.
const setUp = `link set lo up
link add name near type veth peer name far
address add 10.77.0.1/16 dev near
link set near up
link set far up
`

// Run runs the body of a top-level test in a new network namespace, by starting the
// test's program again there. Where namespaces are not permitted the test is
// skipped; in CI it fails instead.
func Run(t *testing.T, body func()) {
	t.Helper()
	installed.Program(t, "ip")
	if os.Getenv(inside) != "" {
		ip(t, setUp)
		body()
		return
	}
	// Some systems let anyone make a namespace, but not configure it, so both are tried.
	probe := isolated("ip", "-batch", "-")
	probe.Stdin = strings.NewReader(setUp)
	if out, err := probe.CombinedOutput(); err != nil {
		stop := t.Skipf
		if os.Getenv("CI") != "" {
			stop = t.Fatalf
		}
		stop("this user cannot make a network namespace with a veth pair: %v %s", err, out)
	}
	out, err := isolated(os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$").CombinedOutput()
	t.Logf("in the namespace:\n%s", out)
	if err != nil {
		t.Fatal(err)
	}
}

func isolated(program string, args ...string) *exec.Cmd {
	command := exec.Command(program, args...)
	command.Env = append(os.Environ(), inside+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command
}

func ip(t *testing.T, commands string) {
	t.Helper()
	if os.Getenv(inside) == "" {
		t.Fatal("only the body given to netns.Run may change the network")
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ip: %v: %s", err, out)
	}
}

// Here is the address from which the subnet is reached.
var Here = netip.MustParseAddr("10.77.0.1")

// Machine returns the address of the subnet's nth machine, from 0. It starts powered off.
func Machine(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 77, byte(1 + n/250), byte(1 + n%250)})
}

// PowerOn lets programs listen on a machine's address.
func PowerOn(t *testing.T, machine netip.Addr) {
	t.Helper()
	ip(t, fmt.Sprintf("address add %v/32 dev lo\n", machine))
}

// PowerOff makes datagrams for a machine wait for an answer to ARP that never comes.
func PowerOff(t *testing.T, machine netip.Addr) {
	t.Helper()
	ip(t, fmt.Sprintf("address delete %v/32 dev lo\n", machine))
}

// Accumulate makes datagrams for machines that are off wait until the body has returned. The
// kernel otherwise drops them after 3 s, before a slow sender has filled its socket.
func Accumulate(t *testing.T, body func()) {
	t.Helper()
	ip(t, "ntable change name arp_cache dev near mcast_probes 1000\n")
	body()
	ip(t, "ntable change name arp_cache dev near mcast_probes 3\n")
}

// Waiting returns the bytes that the kernel has yet to send for a port's IPv4 UDP sockets.
func Waiting(t *testing.T, port uint16) (bytes uint64) {
	t.Helper()
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		t.Fatal(err)
	}
	sockets, err := proc.NetUDP()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range sockets {
		if s.LocalPort == uint64(port) {
			bytes += s.TxQueue
		}
	}
	return bytes
}
