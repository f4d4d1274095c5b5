package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/consensus"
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
)

// link is the way to one other root.
type link struct {
	addr string
	tls  *tls.Config
	log  *slog.Logger
	wake chan struct{}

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
	select {
	case l.wake <- struct{}{}:
	default:
	}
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
		conn, err := l.dial(ctx)
		if err == nil {
			reported = false
			l.log.Debug("connected to a root")
			err = l.serve(ctx, conn)
		}
		if !reported && ctx.Err() == nil {
			reported = true
			l.log.Info("cannot reach a root; still trying", "address", l.addr, "cause", err)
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

func (l *link) dial(ctx context.Context) (*tls.Conn, error) {
	raw, err := l.connect(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeFor)
	defer cancel()
	conn := tls.Client(raw, l.tls)
	if err = conn.HandshakeContext(ctx); err == nil && conn.ConnectionState().NegotiatedProtocol != protocol {
		err = fmt.Errorf("it does not speak %s", protocol)
	}
	if err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return conn, nil
}

// connect looks the name up apart, as that may take longer than connectFor.
func (l *link) connect(ctx context.Context) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(l.addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupFor)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	dialer := net.Dialer{Timeout: connectFor, Control: limitRetransmission}
	for _, ip := range ips {
		if conn, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return conn, err
}

func limitRetransmission(_, _ string, raw syscall.RawConn) error {
	var failure error
	err := raw.Control(func(fd uintptr) {
		failure = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedFor.Milliseconds()))
	})
	return errors.Join(err, failure)
}

// serve writes the queue to conn until either ends, all that is waiting at once.
func (l *link) serve(ctx context.Context, conn *tls.Conn) (err error) {
	defer conn.NetConn().Close() // TLS's own goodbye could block
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now().Add(farewellFor)) })()
	var frames []byte
	for open := true; ; open = l.wait(ctx) {
		frames = reuse(frames)
		for _, m := range l.take() {
			if frames, err = appendFrame(frames, m); err != nil {
				return err
			}
		}
		if _, err = conn.Write(frames); err != nil || !open {
			return err
		}
	}
}
