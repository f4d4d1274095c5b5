package client

import (
	"context"
	"net"
	"sync"

	"wattlease/internal/base/dial"
)

// maxGathered is how many bytes may wait before a write does.
const maxGathered = 64 << 10

// gatherer is a connection that sends what was written during its last system call in one more. HTTP/2 writes
// each call's header and body apart and under one lock, so a burst of calls would wait for two system calls each.
type gatherer struct {
	net.Conn

	mu      sync.Mutex
	taken   sync.Cond
	waiting []byte
	sending bool
	err     error
}

func gathering(dialer dial.Func) dial.Func {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer(ctx, network, address)
		if err != nil {
			return nil, err
		}
		g := &gatherer{Conn: conn}
		g.taken.L = &g.mu
		return g, nil
	}
}

func (g *gatherer) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.waiting) >= maxGathered {
		g.taken.Wait()
	}
	if g.err != nil {
		return 0, g.err
	}
	if g.waiting = append(g.waiting, b...); !g.sending {
		g.sending = true
		go g.send()
	}
	return len(b), nil
}

func (g *gatherer) send() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.waiting) > 0 {
		batch, err := g.waiting, g.err
		g.waiting = nil
		g.taken.Broadcast()
		g.mu.Unlock()
		if err == nil {
			_, err = g.Conn.Write(batch)
		}
		g.mu.Lock()
		g.err = err
	}
	g.sending = false
}
