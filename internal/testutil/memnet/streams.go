package memnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// Listen takes an address for connections.
func (n *Network) Listen(addr netip.AddrPort) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[addr.String()] != nil {
		return nil, syscall.EADDRINUSE
	}
	l := &listener{n, addr, make(chan *conn, queueLength)}
	n.listeners[addr.String()] = l
	return l, nil
}

// Dial connects to a listener's IP address and port.
func (n *Network) Dial(_ context.Context, network, address string) (net.Conn, error) {
	time.Sleep(latency)
	local := net.TCPAddrFromAddrPort(n.FreeAddress())
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.queue) == queueLength {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	up, down := newPipe(), newPipe()
	caller, called := &conn{down, up, local, l.Addr()}, &conn{up, down, l.Addr(), local}
	n.conns = append(n.conns, caller, called)
	l.queue <- called
	return caller, nil
}

type listener struct {
	network *Network
	addr    netip.AddrPort
	queue   chan *conn
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.queue; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.addr.String()] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.addr.String())
	close(l.queue)
	for c := range l.queue {
		_ = c.Close() // it cannot fail
	}
	return nil
}

// pipe is one direction of a connection. Unlike net.Pipe, it never makes a writer wait. TLS and HTTP/2
// write with a mutex held, and virtual time stands still while any goroutine waits for a mutex.
type pipe struct {
	changed                    sync.Cond // its lock guards the rest
	data                       bytes.Buffer
	writerClosed, readerClosed bool
	deadline                   time.Time // of reads
}

func newPipe() *pipe { return &pipe{changed: sync.Cond{L: new(sync.Mutex)}} }

func (p *pipe) change(f func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	f()
	p.changed.Broadcast()
}

// conn implements net.Conn.
type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for ; ; p.changed.Wait() {
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case !p.deadline.IsZero() && !time.Now().Before(p.deadline):
			return 0, os.ErrDeadlineExceeded
		case p.data.Len() > 0:
			return p.data.Read(b)
		case p.writerClosed:
			return 0, io.EOF
		}
	}
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.out.change(func() {
		if c.out.writerClosed || c.out.readerClosed {
			err = &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		} else {
			n, err = c.out.data.Write(b)
		}
	})
	return n, err
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerClosed, c.in.data = true, bytes.Buffer{} })
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.deadline = t })
	if wait := time.Until(t); wait > 0 {
		time.AfterFunc(wait, func() { c.in.change(func() {}) })
	}
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.remote }
