// Package client calls the roots' API. It finds the leader, retries a change
// under one request id, and says honestly what became of it.
package client

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"wattlease/internal/base/dial"
	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/wire"
)

// DefaultTimeout is how long a call is retried unless Config says otherwise.
const DefaultTimeout = 10 * time.Second

// Config says how to reach a cluster.
type Config struct {
	Roots      []string           // host:port of each root
	Directory  *cluster.Directory // if set, it takes the place of Roots
	CA         *x509.CertPool     // signs the roots' certificates
	ServerName string             // to verify roots under; by default, each one's host
	Token      string
	UserAgent  string        // Go's if empty
	Timeout    time.Duration // for one call with its retries; DefaultTimeout if zero
	Dial       dial.Func     // nil for the machine's own network

	RecoveryKey string // as in api.HeaderRecoveryKey; it may be empty
}

// Client is safe for concurrent use, and keeps its connections open.
type Client struct {
	config    Config
	transport *http.Transport
	http      *http.Client
	leader    atomic.Int32 // position in the directory of the last root that answered as leader
	probes    singleflight.Group
	reached   [2 * wire.MaxRoots]atomic.Bool // by position: it took a connection, and none has failed since

	saved, doubted atomic.Bool // see Changed
}

// New returns a client. It connects on the first call.
func New(config Config) (*Client, error) {
	if config.Directory == nil {
		config.Directory = cluster.NewDirectory(config.Roots)
	}
	first := slices.IndexFunc(config.Directory.Addresses(), func(address string) bool { return address != "" })
	if first < 0 {
		return nil, errors.New("no root addresses were given")
	}
	if config.Timeout <= 0 {
		config.Timeout = DefaultTimeout
	}
	transport := NewTransport(config.CA)
	if config.Dial != nil {
		transport.DialContext = config.Dial
	}
	transport.TLSClientConfig.ServerName = config.ServerName
	transport.TLSClientConfig.NextProtos = []string{cluster.Pass(sha256.Sum256([]byte(config.Token)))} // the transport adds HTTP's
	c := &Client{config: config, transport: transport, http: &http.Client{Transport: learningWithin(config.Timeout, transport, config.Directory)}}
	c.leader.Store(int32(first))
	return c, nil
}

// NewTransport returns a transport to roots. It notices a dead connection by
// pings, since TCP's own back-off outlasts a network cut by seconds.
func NewTransport(ca *x509.CertPool) *http.Transport {
	return &http.Transport{
		DialContext:         dial.New(time.Second).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: ca, MinVersion: tls.VersionTLS13, Time: cluster.CertificateTime},
		TLSHandshakeTimeout: 5 * time.Second,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     2, // or every call of a burst dials, until the first handshake ends
		HTTP2:               &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second},
	}
}

// Changed reports whether any change that this client sent has been saved, and whether any may have been.
func (c *Client) Changed() (saved, doubted bool) { return c.saved.Load(), c.doubted.Load() }

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }
