package limit

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// A connection is anonymous until its peer has shown who it is.
const (
	// MaxAnonymous and MaxClaimed bound the open connections of each kind.
	MaxAnonymous = 1024
	MaxClaimed   = 2048

	// An anonymous connection may send freeBytes, which covers a handshake and the
	// first record of a request. More is paced, since HTTP/2 frames that start no
	// request cost time too.
	freeBytes      = 24 << 10
	bytesPerSecond = 256 << 10
	bytesWait      = time.Second

	addressesTogether = 3
)

var errTooFast = errors.New("too many connections or bytes from callers with no token")

type listener struct {
	net.Listener
	bytes *Budget

	mu                 sync.Mutex
	anonymous, claimed pool
}

type connKey struct{}

// Connections bounds what inner accepts for server, which must serve it under TLS.
// Its TLSConfig must have a GetConfigForClient, before which handshakes are paced.
func Connections(server *http.Server, inner net.Listener, passes Passes) net.Listener {
	handshakes, choose := newHandshakes(passes), server.TLSConfig.GetConfigForClient
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := handshakes.admit(hello); err != nil {
			return nil, err
		}
		return choose(hello)
	}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
	}
	return &listener{
		Listener:  inner,
		bytes:     NewBudget(Rate{PerSecond: bytesPerSecond, Burst: bytesPerSecond, Together: addressesTogether}),
		anonymous: pool{most: MaxAnonymous, owners: map[string]*list.List{}},
		claimed:   pool{most: MaxClaimed, owners: map[string]*list.List{}},
	}
}

// ConnOf returns the connection of a request to a server that Connections has set up.
func ConnOf(ctx context.Context) *Conn { return ctx.Value(connKey{}).(*Conn) }

// Accept never waits for room, or idle connections could keep out all others.
func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: inner, listener: l, unpaced: make(chan struct{})}
	c.Address, _, _ = net.SplitHostPort(inner.RemoteAddr().String())
	c.move(&l.anonymous, c.Address)
	return c, nil
}

// Conn is an accepted connection.
type Conn struct {
	net.Conn
	Address string // the peer's, without its port

	listener *listener
	received int // bytes, while it is anonymous
	once     sync.Once
	unpaced  chan struct{} // closed once it is claimed, exempt or closed

	// These belong to the listener's lock.
	pool  *pool
	owner string
	place *list.Element
}

// Claim counts an anonymous connection as an account's from now on.
func (c *Conn) Claim(account string) { c.leaveAnonymous(&c.listener.claimed, account) }

// Exempt frees an anonymous connection from all limits.
func (c *Conn) Exempt() { c.leaveAnonymous(nil, "") }

func (c *Conn) leaveAnonymous(to *pool, owner string) {
	c.once.Do(func() {
		close(c.unpaced)
		c.move(to, owner)
	})
}

// Close frees the connection's place.
func (c *Conn) Close() error {
	c.Exempt() // so that a request that is still under way cannot claim a place
	c.move(nil, "")
	return c.Conn.Close()
}

// Read paces an anonymous connection. The wait follows the read, so that a
// connection that sends nothing uses up nothing.
func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	select {
	case <-c.unpaced:
		return n, err
	default:
	}
	if n > 0 && c.received > freeBytes {
		wait, allowed := c.listener.bytes.Take(c.Address, float64(n), bytesWait)
		if !allowed {
			return 0, errTooFast
		}
		c.pause(wait)
	}
	c.received += n
	return n, err
}

// pause waits, unless the connection stops being anonymous first.
func (c *Conn) pause(wait time.Duration) {
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-c.unpaced:
		}
	}
}

// move puts the connection in a pool, or in none, and makes room for it there.
func (c *Conn) move(to *pool, owner string) {
	var surplus *Conn
	c.listener.mu.Lock()
	c.leavePool()
	if to != nil {
		if to.owners[owner] == nil {
			to.owners[owner] = list.New()
		}
		c.pool, c.owner, c.place = to, owner, to.owners[owner].PushBack(c)
		to.size++
		surplus = to.takeSurplus()
	}
	c.listener.mu.Unlock()
	if surplus != nil {
		// Closing waits for the connection's reader, and Accept must not: an operator's
		// connection may be behind thousands in the kernel's queue. The server then calls Close.
		go func() { _ = surplus.Conn.Close() }()
	}
}

func (c *Conn) leavePool() {
	p := c.pool
	if p == nil {
		return
	}
	c.pool, p.size = nil, p.size-1
	p.owners[c.owner].Remove(c.place)
	if p.owners[c.owner].Len() == 0 {
		delete(p.owners, c.owner)
	}
}

// pool is the open connections of one kind.
type pool struct {
	most, size int
	owners     map[string]*list.List // of *Conn, the oldest first
}

// takeSurplus removes the oldest connection of the owner that has most, if the pool is over its bound.
func (p *pool) takeSurplus() *Conn {
	if p.size <= p.most {
		return nil
	}
	longest := list.New()
	for _, conns := range p.owners {
		if conns.Len() > longest.Len() {
			longest = conns
		}
	}
	oldest := longest.Front().Value.(*Conn)
	oldest.leavePool()
	return oldest
}
