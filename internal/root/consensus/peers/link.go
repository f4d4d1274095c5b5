package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/root/consensus"
)

const (
	// TCP doubles its wait after each loss, so a connection that outlives a cut can
	// stay silent for as long again. Links give up early and dial anew instead.
	unacknowledgedFor = 500 * time.Millisecond
	connectFor        = 250 * time.Millisecond
	redialAfter       = 25 * time.Millisecond

	lookupFor    = 5 * time.Second
	handshakeFor = 3 * time.Second
	farewellFor  = 100 * time.Millisecond

	maxQueuedBytes = 8 << 20 // the message that crosses this is the last one taken
	maxDirectBytes = 64 << 10
)

// address is where another root may be: where the cluster file says, or else where
// it has said itself. So a root can move without the others being restarted.
type address struct {
	listed  string
	claimed atomic.Pointer[string]
}

// link is one connection to another root, which it dials again when it breaks.
type link struct {
	*address
	preface string
	tls     *tls.Config
	log     *slog.Logger
	wake    chan struct{}

	// Whoever holds writer may use these. The link's goroutine holds it while it writes.
	writer sync.Mutex
	conn   *tls.Conn // nil between connections
	stream *stream
	frames []byte

	mu     sync.Mutex
	queue  []consensus.Message
	queued int // bytes
}

func (l *link) push(m consensus.Message) {
	l.mu.Lock()
	if l.queued < maxQueuedBytes {
		l.queue, l.queued = append(l.queue, m), l.queued+m.Size()
	}
	l.mu.Unlock()
}

// flush writes a short queue itself, since waking a goroutine costs more than the
// write. Whatever could make it wait is left to the link's goroutine.
func (l *link) flush() {
	l.mu.Lock()
	queued := l.queued
	l.mu.Unlock()
	if queued == 0 || queued <= maxDirectBytes && l.writeDirect() {
		return
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) writeDirect() (done bool) {
	if !l.writer.TryLock() {
		return false
	}
	defer l.writer.Unlock()
	if l.conn == nil || len(l.stream.backlog) > 0 {
		return false
	}
	l.stream.rawWrites = true
	return l.writeQueue() == nil && len(l.stream.backlog) == 0
}

func (l *link) writeQueue() (err error) {
	l.frames = reuse(l.frames)
	for _, m := range l.take() {
		if l.frames, err = appendFrame(l.frames, m); err != nil {
			return err
		}
	}
	_, err = l.conn.Write(l.frames)
	return err
}

func (l *link) take() []consensus.Message {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.queue
	l.queue, l.queued = nil, 0
	return queue
}

func (l *link) run(ctx context.Context) {
	for reported := false; l.wait(ctx); {
		conn, stream, err := l.dial(ctx, l.listed)
		if claimed := l.claimed.Load(); err != nil && claimed != nil && *claimed != l.listed {
			conn, stream, err = l.dial(ctx, *claimed)
		}
		if err == nil {
			reported = false
			l.log.Debug("connected to a root")
			err = l.serve(ctx, conn, stream)
		}
		if !reported && ctx.Err() == nil {
			reported = true
			l.log.Info("cannot reach a root; still trying", "address", l.listed, "cause", err)
		}
		l.take() // stale by the time that they could go
		time.Sleep(redialAfter)
	}
}

// wait returns true once there is something to send, or false once ctx ends.
func (l *link) wait(ctx context.Context) bool {
	select {
	case <-l.wake:
		return true
	case <-ctx.Done():
		return false
	}
}

func (l *link) dial(ctx context.Context, addr string) (*tls.Conn, *stream, error) {
	stream, err := connect(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeFor)
	defer cancel()
	conn := tls.Client(stream, l.tls)
	if err = conn.HandshakeContext(ctx); err == nil && conn.ConnectionState().NegotiatedProtocol != protocol {
		err = fmt.Errorf("it does not speak %s", protocol)
	}
	if err == nil {
		_, err = io.WriteString(conn, l.preface)
	}
	if err != nil {
		return nil, nil, errors.Join(err, stream.Close())
	}
	return conn, stream, nil
}

// connect looks the name up apart, as that may take longer than connectFor.
func connect(ctx context.Context, addr string) (*stream, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupFor)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	dialer := net.Dialer{Timeout: connectFor, Control: limitRetransmission}
	for _, ip := range ips {
		var conn *net.TCPConn
		if conn, err = dialer.DialTCP(ctx, "tcp", netip.AddrPort{}, netip.AddrPortFrom(ip.Unmap(), uint16(number))); err == nil {
			return newStream(conn)
		}
	}
	return nil, err
}

func limitRetransmission(_, _ string, raw syscall.RawConn) error {
	var failure error
	err := raw.Control(func(fd uintptr) {
		failure = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedFor.Milliseconds()))
	})
	return errors.Join(err, failure)
}

// serve writes what flush leaves, until the connection or ctx ends.
func (l *link) serve(ctx context.Context, conn *tls.Conn, stream *stream) (err error) {
	defer stream.Close() // TLS's own goodbye could block
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now().Add(farewellFor)) })()
	l.writer.Lock()
	defer l.writer.Unlock()
	l.conn, l.stream = conn, stream
	for open := true; ; {
		stream.rawWrites = false
		if err = stream.catchUp(); err == nil {
			err = l.writeQueue()
		}
		if err != nil || !open {
			l.conn = nil
			return err
		}
		l.writer.Unlock()
		open = l.wait(ctx)
		l.writer.Lock()
	}
}
