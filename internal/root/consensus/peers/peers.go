// Package peers carries replicas' messages over TLS, on the port of the API.
// Each root dials each other root, and only writes to what it dialled.
package peers

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/dial"
	"wattlease/internal/base/limit"
	"wattlease/internal/root/consensus"
)

const (
	// protocol is the ALPN name that tells a root from an API client. Its number is the version of the
	// messages. Roots with different numbers cannot talk, so a new format of the log keeps it.
	protocol = "wattlease-root/3"

	// A connection begins with a line that gives the caller's id and address. Then
	// come frames: a message's length in four bytes, and the message.
	prefaceFormat = "%d %s\n"
	lengthSize    = 4
	maxFrame      = math.MaxInt32 // a snapshot or a backup goes in one frame
	keptBuffer    = 2 << 20       // larger buffers are used once

	bypassFor = 30 * time.Second
)

// Config describes one root's links.
type Config struct {
	ID    int
	Addrs []string // the cluster file's, by id; a name is looked up at every dial

	// Certificate is the roots' own, which CA has signed for ServerName.
	Certificate tls.Certificate
	CA          *x509.CertPool
	ServerName  string
	Time        func() time.Time // at which certificates are verified

	HostCertificate *tls.Certificate // if set, it is shown to clients that ask for another name than ServerName

	Dial dial.Func // nil for the machine's own network
	Log  *slog.Logger
}

// route is the way to one other root. For a while after a large message, all but
// appends take a second connection, so that heartbeats do not wait behind it.
type route struct {
	address
	main, bypass *link
	lastLarge    time.Time
}

// Links implements consensus.Network. Send, Flush and Close are for one goroutine
// at a time.
type Links struct {
	config  Config
	routes  map[int]*route
	stop    context.CancelFunc
	writers sync.WaitGroup

	misaddressed sync.Once
}

// New returns links that dial when there is something to send.
func New(config Config) *Links {
	ctx, stop := context.WithCancel(context.Background())
	l := &Links{config: config, routes: map[int]*route{}, stop: stop}
	client := &tls.Config{
		Certificates: []tls.Certificate{config.Certificate}, RootCAs: config.CA, ServerName: config.ServerName, Time: config.Time,
		NextProtos: []string{protocol}, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
	}
	if config.Dial == nil {
		config.Dial = dial.New(connectFor).DialContext
	}
	preface := fmt.Sprintf(prefaceFormat, config.ID, config.Addrs[config.ID-1])
	for i, addr := range slices.Concat(config.Addrs, make([]string, consensus.MaxReplicas-len(config.Addrs))) {
		r := &route{address: address{listed: addr}}
		start := func() *link {
			link := &link{address: &r.address, dialer: config.Dial, preface: preface, tls: client, log: config.Log.With("root", i+1), wake: make(chan struct{}, 1)}
			l.writers.Go(func() { link.run(ctx) })
			return link
		}
		if i+1 != config.ID {
			r.main, r.bypass, l.routes[i+1] = start(), start(), r
		}
	}
	return l
}

// Send queues a message until Flush, or drops it if too many are waiting.
func (l *Links) Send(m consensus.Message) {
	r := l.routes[m.To]
	if m.Size() > maxDirectBytes {
		r.lastLarge = time.Now()
	}
	if !m.Appends() && time.Since(r.lastLarge) < bypassFor {
		r.bypass.push(m)
	} else {
		r.main.push(m)
	}
}

// Flush sends what is queued, in one write for each root. It never waits.
func (l *Links) Flush() {
	for _, r := range l.routes {
		r.main.flush()
		r.bypass.flush()
	}
}

// Close gives queued messages a moment to leave, and hangs up.
func (l *Links) Close() {
	l.Flush()
	l.stop()
	l.writers.Wait()
}

// Receiver is told what other roots send, on one goroutine for each connection.
type Receiver interface {
	Receive(m consensus.Message)
	HungUp(id int)
	Replicas() consensus.Status
}

// Serve runs server under TLS until it is closed, for both HTTP clients and other
// roots. Only roots are asked for a certificate.
func (l *Links) Serve(server *http.Server, listener net.Listener, receiver Receiver, passes limit.Passes) error {
	certificates := []tls.Certificate{l.config.Certificate}
	mutual := &tls.Config{
		Certificates: certificates, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: l.config.CA, Time: l.config.Time,
		NextProtos: []string{protocol}, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}
	server.TLSConfig = &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if l.config.HostCertificate != nil && hello.ServerName != l.config.ServerName {
				return l.config.HostCertificate, nil
			}
			return &l.config.Certificate, nil
		},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (config *tls.Config, _ error) {
			if slices.Contains(hello.SupportedProtos, protocol) {
				config = mutual
			}
			return config, nil
		},
	}
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	serveRoot := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		accepted := conn.NetConn().(*limit.Conn)
		accepted.Exempt() // or a crowd of API clients could close it, and so cause an election
		accepted.Conn.(*stream).rawReads = true
		err := l.receive(conn, receiver)
		l.config.Log.Debug("a root hung up", "from", conn.RemoteAddr(), "cause", err)
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){protocol: serveRoot}
	return server.ServeTLS(limit.Connections(server, streamListener{listener}, passes), "", "")
}

func (l *Links) receive(conn io.Reader, receiver Receiver) error {
	from := bufio.NewReader(conn)
	var id int
	var claimed string
	if _, err := fmt.Fscanf(from, prefaceFormat, &id, &claimed); err != nil {
		return err
	}
	caller := l.routes[id]
	if caller != nil && !caller.isSuperseded(claimed) {
		defer receiver.HungUp(id)
	}
	var frame []byte
	for {
		var err error
		if frame, err = readFrame(from, reuse(frame)); err != nil {
			return err
		}
		var m consensus.Message
		if err := m.UnmarshalBinary(frame); err != nil {
			return err
		}
		if caller != nil && caller.refuses(claimed, m, receiver) {
			return errSuperseded
		}
		if m.To != l.config.ID || l.routes[m.From] == nil {
			l.misaddressed.Do(func() {
				l.config.Log.Error("a message is for another root; check --id, and that all cluster files list the same roots", "from", m.From, "to", m.To)
			})
			continue
		}
		if caller != nil {
			caller.claimed.Store(&claimed) // at each message, since another machine may have called under that id meanwhile
		}
		receiver.Receive(m)
	}
}

// readFrame returns the next message's bytes, in the buffer if they fit.
func readFrame(from io.Reader, buffer []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(from, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, maxFrame)
	}
	if int(size) > cap(buffer) {
		buffer = make([]byte, size)
	}
	_, err := io.ReadFull(from, buffer[:size])
	return buffer[:size], err
}

func appendFrame(b []byte, m consensus.Message) ([]byte, error) {
	start := len(b)
	b, err := m.AppendBinary(append(b, make([]byte, lengthSize)...))
	if err == nil {
		binary.BigEndian.PutUint32(b[start:], uint32(len(b)-start-lengthSize))
	}
	return b, err
}

func reuse(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}
