// Package rootd is the root's shell: it gives a root.Root and its replica a
// clock, sockets and a disk, and serves the API beside them.
//
// One goroutine, the loop, owns both. Others read sockets, write the disk and
// encode snapshots, and post what they have done to the loop.
package rootd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"wattlease/internal/clock"
	"wattlease/internal/cluster"
	"wattlease/internal/consensus"
	"wattlease/internal/consensus/peers"
	"wattlease/internal/consensus/store"
	"wattlease/internal/datagram"
	"wattlease/internal/root"
	"wattlease/internal/seal"
	"wattlease/internal/state"
)

// Limits on an API client. There is none on writing, since some answers wait.
const (
	readFor        = 10 * time.Second
	idleFor        = 2 * time.Minute
	maxHeaderBytes = 64 << 10
	maxStreams     = 4096 // so that a burst of job notices fits one connection
)

// Config describes one root.
type Config struct {
	Cluster *cluster.Config
	ID      int // from 1
	DataDir string

	// Create makes a new cluster if every root is empty and has it set. Its first
	// state is Backup, a snapshot, or without one the cluster file's, which serves once.
	Create bool
	Backup []byte

	// Disposable is for the lab, which makes a new cluster from one directory for
	// every run. Its creation is not noted there.
	Disposable bool

	// Without lists roots that a restart of the cluster need not wait for.
	Without []int

	// AcceptLoss lets the cluster go on although most roots are empty.
	AcceptLoss bool

	Handler func(*Server) http.Handler // the API; nil for none
	Applied func(*state.State)         // as in root.Config
	Log     *slog.Logger               // nil for none

	// The lab makes faults with these. All are called on the loop.
	Clock      clock.Clock // nil for clock.Steady
	Filter     datagram.Filter
	PeerFilter func(peer int, outbound bool) datagram.Verdict
}

// Server is a running root. It is safe for concurrent use.
type Server struct {
	config Config
	ctx    context.Context
	stop   context.CancelCauseFunc
	work   sync.WaitGroup

	loop  *datagram.Loop
	store *store.Store
	links *peers.Links
	http  *http.Server

	// These belong to the loop.
	replica *consensus.Replica
	root    *root.Root

	watch watch
	close func() error
}

// errClosed is the cause with which Close stops a server.
var errClosed = errors.New("the root was closed")

// Start returns once the root listens. It has not joined the cluster by then;
// see Replicas.
func Start(config Config) (*Server, error) {
	if n := len(config.Cluster.Roots); config.ID < 1 || config.ID > n {
		return nil, fmt.Errorf("there is no root %d: %s lists roots 1 to %d", config.ID, config.Cluster.File(), n)
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Clock == nil {
		config.Clock = clock.Steady{}
	}
	s := &Server{config: config}
	s.close = sync.OnceValue(s.release)
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	if err := s.start(); err != nil {
		s.stop(err)
		return nil, s.close()
	}
	return s, nil
}

func (s *Server) start() error {
	addr, err := listenAddr(s.config.Cluster.Roots[s.config.ID-1])
	if err != nil {
		return err
	}
	if err := s.connect(addr); err != nil {
		return err
	}
	if err := s.load(); err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if err != nil {
		return err
	}
	s.watch.started = time.Now()
	s.publish()
	s.http = &http.Server{
		Handler: http.NotFoundHandler(), ReadHeaderTimeout: readFor, IdleTimeout: idleFor, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return s.ctx },
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ErrorLog:    slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
	}
	s.work.Go(func() { s.stop(s.loop.Run(s.ctx, handler{s})) })
	if s.config.notesCreation() {
		s.work.Go(s.noteCreation)
	}
	if s.config.Handler != nil {
		s.http.Handler = s.config.Handler(s)
	}
	s.work.Go(func() { s.stop(s.links.Serve(s.http, listener, s.receive, s.hungUp)) })
	return nil
}

// listenAddr returns where a root with this address listens. For a host name
// that is everywhere, since a machine often resolves its own to loopback.
func listenAddr(address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if host == "localhost" {
		host = "127.0.0.1"
	}
	ip, _ := netip.ParseAddr(host) // invalid for a name
	number, err := net.LookupPort("tcp", port)
	return netip.AddrPortFrom(ip, uint16(number)), err
}

// connect reads the keys, and opens the lease socket and the links to other roots.
func (s *Server) connect(addr netip.AddrPort) error {
	c := s.config
	secret, err := c.Cluster.RootSecret()
	if err != nil {
		return err
	}
	ca, err := c.Cluster.CA()
	if err != nil {
		return err
	}
	certificate, err := c.Cluster.RootCertificate()
	if err != nil {
		return err
	}
	s.loop, err = datagram.Listen(datagram.Config{
		Addrs: []netip.AddrPort{addr}, Sealer: seal.ForRoot(secret), Buffer: datagram.LargeBuffer,
		Clock: c.Clock, Log: c.Log, Filter: c.Filter,
	})
	if err != nil {
		return fmt.Errorf("%w; is this root %d's machine, and is its port free?", err, c.ID)
	}
	s.links = peers.New(peers.Config{
		ID: c.ID, Addrs: c.Cluster.Roots, Certificate: certificate, CA: ca, ServerName: cluster.ServerName, Log: c.Log,
	})
	return nil
}

// load opens the data directory, and builds the replica and the root on it.
func (s *Server) load() (err error) {
	c := s.config
	var stored consensus.Stored
	if s.store, stored, err = store.Open(c.DataDir); err != nil {
		return err
	}
	if s.store.Damage != nil {
		c.Log.Error("the data file is damaged, so this root starts empty and copies the others",
			"kept_as", store.DamagedName, "cause", s.store.Damage)
	}
	if len(c.Without) > 0 {
		c.Log.Warn("a restart of the cluster will not wait for these roots; leave out --without next time", "roots", c.Without)
	}
	if c.AcceptLoss {
		c.Log.Warn("the cluster will go on even if saved changes are lost; check the cap, and leave out --accept-loss next time; " +
			"if managers or nodes do not answer then, take a backup and restore it")
	}
	create, err := s.creation(stored)
	if err != nil {
		return err
	}
	s.replica, err = consensus.New(consensus.Config{
		ID: c.ID, Replicas: len(c.Cluster.Roots), Create: create, Without: c.Without, AcceptLoss: c.AcceptLoss,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, stored, network{s}, disk{s})
	if err != nil {
		return err
	}
	s.root = root.New(root.Config{Genesis: c.genesis, Applied: c.Applied}, s.replica, s.loop.Outbox(0))
	return s.replica.Start(s.root)
}

// Do runs f on the loop, where it holds up leases for as long as it takes. If Do
// returns an error, f has not run and never will.
func (s *Server) Do(ctx context.Context, f func(now clock.Time, r *root.Root)) error {
	var claim sync.Once
	done := make(chan struct{})
	err := s.loop.Post(ctx, func() {
		claim.Do(func() { f(s.config.Clock.Now(), s.root) })
		close(done)
	})
	if err != nil {
		return err
	}
	select {
	case <-done:
	case <-ctx.Done():
		claim.Do(func() { err = ctx.Err() })
	case <-s.loop.Stopped():
		claim.Do(func() { err = datagram.ErrStopped })
	}
	return err
}

// Cluster returns the cluster file that the root was started with.
func (s *Server) Cluster() *cluster.Config { return s.config.Cluster }

// Log returns the root's log.
func (s *Server) Log() *slog.Logger { return s.config.Log }

// Datagrams counts the lease datagrams since the start.
func (s *Server) Datagrams() datagram.Stats { return s.loop.Stats() }

// Context ends when the root stops, by Close or by a failure that Close returns.
func (s *Server) Context() context.Context { return s.ctx }

// Wait closes the root once ctx ends or the root fails.
func (s *Server) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	return s.Close()
}

// Close stops the root. A leader hands over first.
func (s *Server) Close() error {
	s.stop(errClosed)
	return s.close()
}

func (s *Server) release() (err error) {
	if cause := context.Cause(s.ctx); !errors.Is(cause, errClosed) {
		err = cause
	}
	if s.http != nil {
		<-s.loop.Stopped()
		if s.replica.Err() == nil {
			s.replica.Resign()
		}
		err = errors.Join(err, s.http.Close())
	}
	s.work.Wait()
	if s.links != nil {
		s.links.Close()
	}
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	if s.loop != nil {
		s.loop.Close()
	}
	return err
}
