package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/dial"
	"wattlease/internal/root/consensus"
)

const (
	// TCP doubles its wait after each loss, so a connection that outlives a cut can stay silent for as
	// long again. Links give up early and dial anew instead. Both limits must be well over
	// the longest round trip that is promised to work, which is 600 ms.
	unacknowledgedFor = time.Second
	connectFor        = 2 * time.Second
	redialAfter       = 25 * time.Millisecond

	handshakeFor = 3 * time.Second
	farewellFor  = 100 * time.Millisecond

	maxQueuedBytes = 8 << 20 // the message that crosses this is the last one taken
	maxDirectBytes = 64 << 10
)

var errSuperseded = errors.New("that machine has been removed, and another has its number")

// link is one connection to another root, which it dials again when it breaks.
type link struct {
	*address
	dialer  dial.Func
	preface string
	tls     *tls.Config
	log     *slog.Logger
	wake    chan struct{}

	// Whoever holds writer may use these. The link's goroutine holds it while it writes.
	writer  sync.Mutex
	conn    *tls.Conn // nil between connections
	stream  *stream
	frames  []byte
	dialled string // the address that conn was made to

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
	if l.conn == nil || l.stream.raw == nil || len(l.stream.backlog) > 0 || l.isSuperseded(l.dialled) {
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
		conn, stream, err := l.reach(ctx)
		if err == nil {
			reported = false
			l.log.Debug("connected to a root")
			err = l.serve(ctx, conn, stream)
		}
		if !reported && ctx.Err() == nil {
			reported = true
			l.log.Info("cannot reach a root; still trying", "address", l.place().Address, "cause", err)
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

// reach connects to the root wherever it is, and notes where that is.
func (l *link) reach(ctx context.Context) (conn *tls.Conn, stream *stream, err error) {
	for _, addr := range l.candidates() {
		if conn, stream, err = l.dial(ctx, addr); err == nil {
			l.writer.Lock()
			l.dialled = addr
			l.writer.Unlock()
			l.reached.Store(&Place{addr, conn.RemoteAddr().String()})
			break
		}
	}
	return conn, stream, err
}

func (l *link) dial(ctx context.Context, addr string) (*tls.Conn, *stream, error) {
	stream, err := l.connect(ctx, addr)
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

func (l *link) connect(ctx context.Context, addr string) (*stream, error) {
	conn, err := l.dialer(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	stream, err := newStream(conn)
	if err != nil || stream.raw == nil {
		return stream, err
	}
	var failure error
	err = stream.raw.Control(func(fd uintptr) { failure = limitRetransmission(int(fd)) })
	if err = errors.Join(err, failure); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return stream, nil
}

// limitRetransmission leaves a distant root time for one lost packet to be sent again.
func limitRetransmission(fd int) error {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return err
	}
	limit := unacknowledgedFor + 2*time.Duration(info.Rtt)*time.Microsecond
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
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
		if l.isSuperseded(l.dialled) {
			err = errSuperseded
		} else if err = stream.catchUp(); err == nil {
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
