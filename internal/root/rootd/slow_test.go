package rootd_test

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

// slowLink returns an address that passes each connection on to target at 2 MB/s.
func slowLink(t *testing.T, target string) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(from *net.TCPConn) {
		defer from.Close()
		to, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		for err = from.SetReadBuffer(128 << 10); err == nil; time.Sleep(10 * time.Millisecond) {
			buffer := make([]byte, 20_000)
			var n int
			if n, err = from.Read(buffer); err == nil {
				_, err = to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			go pass(conn)
		}
	}()
	return listener.Addr().String()
}

// A restored cluster's first entry holds the whole backup. Heartbeats must not
// wait behind it, or no leader lasts long enough to commit it.
func TestEntryThatTakesSecondsToSendIsCommitted(t *testing.T) {
	r := newRoots(t, 3, nil)
	for id, config := range r.configs {
		file := *config.Cluster
		file.Roots = slices.Clone(file.Roots)
		for i, address := range file.Roots {
			if i+1 != id {
				file.Roots[i] = slowLink(t, address)
			}
		}
		config.Cluster = &file
	}
	r.start(1, 2, 3)
	r.save(bulk(4 << 20))
}
