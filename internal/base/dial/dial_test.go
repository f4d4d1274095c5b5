package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

// network has one host, which listens at 192.0.2.1. Its other addresses refuse.
type network struct {
	ips          []string
	lookup, trip time.Duration
	cutUntil     time.Time
	open         atomic.Int32
}

type conn struct {
	net.Conn
	*network
}

func (c conn) Close() error { c.open.Add(-1); return nil }

func (n *network) dialer() *Dialer {
	d := New(2 * time.Second)
	d.lookup = func(context.Context, string, string) (ips []netip.Addr, _ error) {
		for _, ip := range n.ips {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		time.Sleep(n.lookup)
		return ips, nil
	}
	d.connect = func(ctx context.Context, _, address string) (net.Conn, error) {
		if address != "192.0.2.1:7400" {
			return nil, syscall.ECONNREFUSED
		}
		if time.Now().Before(n.cutUntil) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		time.Sleep(n.trip)
		n.open.Add(1)
		return conn{network: n}, nil
	}
	return d
}

func expectDial(t *testing.T, d *Dialer, wantErr error, want time.Duration) {
	t.Helper()
	start := time.Now()
	if _, err := d.DialContext(t.Context(), "tcp", "root:7400"); !errors.Is(err, wantErr) || time.Since(start) != want {
		t.Errorf("got %v after %v, want %v after %v", err, time.Since(start), wantErr, want)
	}
	time.Sleep(time.Minute) // for lookups and attempts to end
	synctest.Wait()
}

func TestDistantHostIsReachedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ips: []string{"192.0.2.1"}, trip: 600 * ms}
		if expectDial(t, n.dialer(), nil, 600*ms); n.open.Load() != 1 {
			t.Errorf("%d connections are open", n.open.Load())
		}
	})
}

func TestHostIsReachedSoonAfterACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ips: []string{"192.0.2.1"}, cutUntil: time.Now().Add(400 * ms)}
		expectDial(t, n.dialer(), nil, 500*ms)
		n.cutUntil = time.Now().Add(time.Hour)
		expectDial(t, n.dialer(), context.DeadlineExceeded, 2*time.Second)
	})
}

func TestSlowLookupIsWaitedForOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := (&network{ips: []string{"192.0.2.1"}, lookup: 10 * time.Second}).dialer()
		expectDial(t, d, nil, 10*time.Second)
		expectDial(t, d, nil, 0)
	})
}

func TestHostThatMovedIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{ips: []string{"192.0.2.9"}, lookup: ms}
		d := n.dialer()
		expectDial(t, d, syscall.ECONNREFUSED, ms)
		n.ips = append(n.ips, "192.0.2.1")
		expectDial(t, d, syscall.ECONNREFUSED, 0)
		expectDial(t, d, nil, 0)
	})
}
