package clustertest

import (
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/dial"
	"wattlease/internal/root/rootd"
	"wattlease/internal/testutil/memnet"
	"wattlease/internal/testutil/poll"
)

// virtualStart is the date at which virtual time begins.
var virtualStart = time.Date(2027, time.January, 12, 9, 0, 0, 0, time.UTC)

// networks has the *memnet.Network of each test that runs under Virtual.
var networks sync.Map

// Virtual runs a test beside others, on virtual time and a network in memory. Time passes only while
// every goroutine waits, so no timeout depends on how busy the machine is, and waiting costs nothing.
func Virtual(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	VirtualAlone(t, test)
}

// VirtualSubtest is Virtual for a subtest, which cannot be started on virtual time.
func VirtualSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { Virtual(t, test) })
}

// VirtualAlone is Virtual for a test that measures its process.
func VirtualAlone(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(virtualStart))
		network := memnet.New()
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(2 * poll.Patience) // so that goroutines which only sleep come to their ends
		})
		test(t)
	})
}

func networkOf(tb testing.TB) *memnet.Network {
	stored, _ := networks.Load(tb)
	network, _ := stored.(*memnet.Network)
	return network
}

// Host is what a test's daemons and clients run on. Outside Virtual its fields are nil, which stands for the machine's own.
type Host struct {
	Network rootd.Network
	Dial    dial.Func
	Clock   clock.Clock
}

// HostOf returns a test's host.
func HostOf(tb testing.TB) Host {
	if network := networkOf(tb); network != nil {
		return Host{network, network.Dial, memnet.Clock{Booted: virtualStart.Add(-time.Hour)}}
	}
	return Host{}
}

// Root returns a root's configuration with the host's network and clocks.
func (h Host) Root(config rootd.Config) *rootd.Config {
	config.Network, config.Clock, config.Uptime = h.Network, h.Clock, h.Clock
	return &config
}

// DialTLS is tls.Dial for a test under Virtual.
func DialTLS(tb testing.TB, address string, config *tls.Config) (*tls.Conn, error) {
	conn, err := networkOf(tb).Dial(tb.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if config = config.Clone(); config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
	}
	secure := tls.Client(conn, config)
	return secure, secure.Handshake()
}
