package managerd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/installed"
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

func call(t *testing.T, method, url string) (int, string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

// start runs a manager under a root that does not lead yet, and returns its monitor's URL.
// That root's name resolves only at the second try, and the other's never does.
func start(t *testing.T) (root *leader, url string) {
	secret, loopback := seal.Key{1}, netip.MustParseAddrPort("127.0.0.1:0")
	loop, err := datagram.Listen(datagram.Config{Addr: loopback, Sealer: seal.ForRoot(secret)})
	if err != nil {
		t.Fatal(err)
	}
	root = &leader{Loop: loop}
	monitor := make(chan string, 1)
	log := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == "url" {
			monitor <- a.Value.String()
		}
		return a
	}}))
	var asked atomic.Bool
	lookup := func(_ context.Context, host string) ([]netip.Addr, error) {
		if host == "late" && asked.Swap(true) {
			return []netip.Addr{loopback.Addr()}, nil
		}
		return nil, errors.New("no such host")
	}
	var running sync.WaitGroup
	running.Go(func() { _ = loop.Run(t.Context(), root) })
	running.Go(func() {
		defer close(monitor)
		config := Config{
			ID: 1, Addr: loopback, Secret: secret, Monitor: loopback.String(), Log: log,
			Roots: []string{"gone:1", fmt.Sprint("late:", loop.Addr().Port())}, Lookup: lookup,
		}
		if err := Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { running.Wait(); loop.Close() })
	return root, <-monitor
}

func TestHealthAndMetricsFollowTheManager(t *testing.T) {
	root, url := start(t)
	alive, _ := call(t, "GET", url+"/healthz")
	ready, why := call(t, "GET", url+"/readyz")
	posted, _ := call(t, "POST", url+"/metrics")
	if alive != http.StatusOK || ready != http.StatusServiceUnavailable || !strings.Contains(why, "leader") || posted != http.StatusMethodNotAllowed {
		t.Errorf("with no leader: healthz %d, readyz %d %q, POST %d", alive, ready, why, posted)
	}
	_ = root.Post(t.Context(), func() { root.elected = true })
	if !poll.Until(func() bool { ready, _ = call(t, "GET", url+"/readyz"); return ready == http.StatusOK }) {
		t.Fatal("the manager never became ready")
	}
	_, metrics := call(t, "GET", url+"/metrics")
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
