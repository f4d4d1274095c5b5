package managerd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/memnet"
	"wattlease/internal/testutil/poll"
)

// leader answers each Hello from the time that it is elected. It also sends a
// Welcome that is meant for another manager.
type leader struct {
	*datagram.Loop
	elected bool
}

func (*leader) Step(clock.Time) clock.Time { return clock.Never }

func (l *leader) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	if hello, ok := m.(*wire.Hello); ok && l.elected {
		l.Send(from, &wire.Welcome{Session: wire.Session{Manager: 2}})
		l.Send(from, &wire.Welcome{Session: hello.Session, Leader: lease.Fence{Epoch: 1}, Stamp: now})
	}
}

// site is a manager under a root that does not lead yet, on a network in memory.
type site struct {
	network *memnet.Network
	root    *leader
	url     string // of the manager's monitor
}

func (s *site) call(t *testing.T, method, path string) (int, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, s.url+path, nil)
	response, err := (&http.Transport{DialContext: s.network.Dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

// start has the root's name resolve only at the second try, and another root's never.
func start(t *testing.T) *site {
	network, secret, now := memnet.New(), seal.Key{1}, memnet.NewClock()
	loop, err := datagram.Listen(datagram.Config{Addr: network.FreeAddress(), Sealer: seal.ForRoot(secret), Network: network, Clock: now})
	if err != nil {
		t.Fatal(err)
	}
	var asked atomic.Bool
	lookup := func(_ context.Context, host string) ([]netip.Addr, error) {
		if host == "late" && asked.Swap(true) {
			return []netip.Addr{loop.Addr().Addr()}, nil
		}
		return nil, errors.New("no such host")
	}
	monitor := network.FreeAddress()
	s := &site{network, &leader{Loop: loop}, "http://" + monitor.String()}
	var running sync.WaitGroup
	running.Go(func() { _ = loop.Run(t.Context(), s.root) })
	running.Go(func() {
		config := Config{
			ID: 1, Addr: network.FreeAddress(), Secret: secret, Monitor: monitor.String(), Network: network, Clock: now,
			Roots: []string{"gone:1", fmt.Sprint("late:", loop.Addr().Port())}, Lookup: lookup,
			Listen: func(string, string) (net.Listener, error) { return network.Listen(monitor) },
		}
		if err := Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { running.Wait(); loop.Close(); network.Close() })
	synctest.Wait()
	return s
}

func TestHealthAndMetricsFollowTheManager(t *testing.T) {
	var metrics string
	synctest.Test(t, func(t *testing.T) {
		s := start(t)
		alive, _ := s.call(t, "GET", "/healthz")
		ready, why := s.call(t, "GET", "/readyz")
		posted, _ := s.call(t, "POST", "/metrics")
		if alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.Contains(why, "leader") || posted != http.StatusMethodNotAllowed {
			t.Errorf("with no leader: healthz %d, readyz %d %q, POST %d", alive, ready, why, posted)
		}
		_ = s.root.Post(t.Context(), func() { s.root.elected = true })
		if !poll.Until(func() bool { ready, _ = s.call(t, "GET", "/readyz"); return ready == http.StatusOK }) {
			t.Fatal("the manager never became ready")
		}
		_, metrics = s.call(t, "GET", "/metrics")
	})
	for _, want := range []string{"wattlease_manager_has_leader 1", `wattlease_manager_dropped_datagrams_total{reason="misaddressed"}`} {
		if !strings.Contains(metrics, want) {
			t.Errorf("no %s in\n%s", want, metrics)
		}
	}
	t.Run("promtool", func(t *testing.T) {
		check := exec.Command(installed.Program(t, "promtool"), "check", "metrics")
		check.Stdin = strings.NewReader(metrics)
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
}
