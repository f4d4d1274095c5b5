// Package dial makes TCP connections to roots, in spite of slow name servers, long round
// trips and cuts that have just ended.
package dial

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// attemptGap is how long an attempt may go unanswered before another starts beside it.
// TCP itself would repeat a lost one only after a second.
const attemptGap = 250 * time.Millisecond

// Func makes a connection, as Dialer.DialContext does.
type Func = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer remembers the addresses of the names that it has dialled. It is safe for concurrent use.
type Dialer struct {
	connectFor time.Duration
	lookup     func(ctx context.Context, network, host string) ([]netip.Addr, error)
	connect    func(ctx context.Context, network, address string) (net.Conn, error)

	lookups singleflight.Group
	known   sync.Map // from a host to its []netip.Addr
}

// New returns a Dialer that gives up on a connection after connectFor. The time for a lookup comes on top, and
// is the system's to limit: it asks a second name server only after the first has been silent for 5 s.
func New(connectFor time.Duration) *Dialer {
	return &Dialer{connectFor: connectFor, lookup: net.DefaultResolver.LookupNetIP, connect: new(net.Dialer).DialContext}
}

// DialContext is as net.Dialer's.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := d.addresses(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.race(ctx, network, ips, port)
}

// addresses starts a lookup, but waits for it only if the host has never been found.
// A host that has moved is thus reached at the next dial but one.
func (d *Dialer) addresses(ctx context.Context, host string) ([]netip.Addr, error) {
	lookup := d.lookups.DoChan(host, func() (any, error) {
		ips, err := d.lookup(context.Background(), "ip", host)
		if err == nil {
			d.known.Store(host, ips)
		}
		return ips, err
	})
	if ips, found := d.known.Load(host); found {
		return ips.([]netip.Addr), nil
	}
	select {
	case result := <-lookup:
		return result.Val.([]netip.Addr), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type attempt struct {
	conn net.Conn
	err  error
}

// race tries the addresses in turn, without ending earlier attempts, and returns the first connection.
func (d *Dialer) race(ctx context.Context, network string, ips []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, d.connectFor)
	defer cancel()
	ended := make(chan attempt)
	for started, failed := 0, 0; ; started++ {
		address := net.JoinHostPort(ips[started%len(ips)].Unmap().String(), port)
		go func() {
			conn, err := d.connect(ctx, network, address)
			select {
			case ended <- attempt{conn, err}:
			case <-ctx.Done():
				if err == nil {
					_ = conn.Close() // another attempt won
				}
			}
		}()
		select {
		case a := <-ended:
			if failed++; a.err == nil || failed >= len(ips) {
				return a.conn, a.err
			}
		case <-time.After(attemptGap):
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
	}
}
