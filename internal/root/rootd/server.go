// Package rootd is the root's shell: it gives a root.Root and its replica a
// clock, sockets and a disk, and serves the API beside them.
//
// One goroutine, the loop, owns both. Others read sockets, write the disk, apply long entries, divide
// circuits and encode snapshots, and post what they have done to the loop.
package rootd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/limit"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/root"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/peers"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// Limits on an API client. There is none on writing, since some answers wait.
const (
	readFor        = 10 * time.Second
	idleFor        = 2 * time.Minute
	maxHeaderBytes = 64 << 10
	maxStreams     = 4096 // so that a burst of job notices fits one connection

	// A connection's window is that of many requests, so that a few unread bodies do not block the others.
	connectionWindow = 63 * RequestWindow
)

// RequestWindow is how much of a request's body can arrive before its handler reads it.
const RequestWindow = 64 << 10

// Config describes one root.
type Config struct {
	Cluster *cluster.Config
	ID      int // from 1
	DataDir string
	Mark    string // the file that exposes an old copy of DataDir; empty for the one in the cluster directory
	Ticket  string // the file on a tmpfs that lets a restarted process take part at once, as from TicketPath; empty for none

	// Create makes a new cluster if every root is empty and has it set. Its first
	// state is Backup, a snapshot, or without one the cluster file's, which serves once.
	Create bool
	Backup []byte
	// MustCreate stops the root if it finds a cluster in place. Backup implies it.
	MustCreate bool
	// NewTokens drops the backup's tokens for the cluster file's.
	NewTokens bool
	// Rehearse restores Backup as a cluster that talks to no manager, agent, hall or site.
	Rehearse bool
	// Records, if set, are a backup's records of jobs. They are added to any that DataDir has.
	Records io.Reader

	// Disposable is for the lab, which makes a new cluster from one directory for
	// every run. Its creation is not noted there.
	Disposable bool
	// EnclavesBefore is as in state.Genesis. The lab numbers enclaves across its halls.
	EnclavesBefore int

	// Without lists roots that need not be waited for; see consensus.Config.
	Without []int

	// AcceptLoss lets the cluster go on although most roots' disks are lost. With Create, all may be.
	AcceptLoss bool

	// Cap is the one that an operator has named for Create or AcceptLoss. With none, every node is held
	// at its floor until a cap is set, unless the cluster is a first one from a fresh file.
	Cap power.Watts

	Handler func(*Server) http.Handler // the API; nil for none
	Applied func(*state.State)         // as in root.Config
	Log     *slog.Logger               // nil for none

	// Only tests set these.
	ClockError time.Duration // is added to the wall clock that limits go by
	Network    Network       // nil for the machine's own
	Uptime     clock.Clock   // nil for clock.Uptime

	// The lab makes faults with these. Clock and PeerFilter are also called from beside the loop.
	Clock      clock.Clock // nil for clock.Steady
	Filter     datagram.Filter
	PeerFilter func(peer int, outbound bool) datagram.Verdict

	servedBefore bool // this machine shows signs of an earlier cluster
}

// Server is a running root. It is safe for concurrent use.
type Server struct {
	// Passes may be set by Config.Handler, and by nothing later.
	Passes limit.Passes

	config Config
	ctx    context.Context
	stop   context.CancelCauseFunc
	work   sync.WaitGroup

	loop    *datagram.Loop
	store   *store.Store
	mark    *store.Mark // nil if none can be kept
	links   *peers.Links
	http    *http.Server
	desk    *bookkeeping.Desk
	jobs    *joblog.Keeper
	draws   draws.Draws
	wall    agreedWall
	peerKey string

	recoveryKey string
	admins      adminsNote
	secret      seal.Key

	ticket *store.TicketFile // nil if none can be kept

	// These belong to the loop.
	replica   *consensus.Replica
	root      *root.Root
	breathed  clock.Time // when the replica last had a chance to send heartbeats
	sends     int        // counts the root's messages
	site      siteLink
	mayCreate bool
	founding  atomic.Bool // it must create a cluster, and does not know yet that all the other roots would too

	// These are the state's after the last entry.
	accounts      []state.Account
	epoch         uint64
	tokensInDoubt atomic.Bool // also read beside the loop
	rehearsal     atomic.Bool // likewise

	created chan struct{} // closed once this root has applied the cluster's first entry

	directory directory
	watch     watch
	close     func() error
}

// errClosed is the cause with which Close stops a server.
var errClosed = errors.New("the root was closed")

// Start returns once the root listens. It has not joined the cluster by then;
// see Replicas.
func Start(config Config) (*Server, error) {
	config.Cluster = config.withOwnAddress()
	if n := len(config.Cluster.Roots); config.ID < 1 || config.ID > n {
		return nil, fmt.Errorf("there is no root %d: %s lists roots 1 to %d", config.ID, config.Cluster.File(), n)
	}
	if config.Cluster.Roots[config.ID-1] == "" {
		return nil, removedError{fmt.Errorf("there is no root %d: %s has no address in its place", config.ID, config.Cluster.File())}
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Clock == nil {
		config.Clock = clock.Steady{}
	}
	if config.Uptime == nil {
		config.Uptime = clock.Uptime{}
	}
	s := &Server{config: config, created: make(chan struct{})}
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
	listener, err := s.config.listen(addr)
	if err != nil {
		return err
	}
	s.keepAddress()
	s.watch.started = time.Now()
	s.publish()
	s.http = &http.Server{
		Handler: http.NotFoundHandler(), ReadHeaderTimeout: readFor, IdleTimeout: idleFor, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return s.ctx },
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10,
			MaxReceiveBufferPerStream: RequestWindow, MaxReceiveBufferPerConnection: connectionWindow,
		},
		ErrorLog: slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
	}
	if s.founding.Store(s.config.mustCreate()); !s.founding.Load() {
		s.keepRecords()
	}
	s.work.Go(func() { s.stop(s.loop.Run(s.ctx, handler{s})) })
	s.work.Go(s.followAdmin)
	s.work.Go(s.watchRoom)
	s.work.Go(s.tellOfNewRoots)
	s.work.Go(s.resumeChanges)
	if s.config.notesCreation() {
		s.work.Go(s.noteCreation)
	}
	if s.config.Handler != nil {
		s.http.Handler = s.config.Handler(s)
	}
	s.work.Go(func() { s.stop(s.links.Serve(s.http, listener, receiver{s}, s.Passes)) })
	return nil
}

// Do runs f on the loop, where it holds up leases for as long as it takes. If Do
// returns an error, f has not run and never will.
func (s *Server) Do(ctx context.Context, f func(now clock.Time, r *root.Root)) error {
	var claim sync.Once
	done := make(chan struct{})
	err := s.loop.Post(ctx, func() {
		s.root.Do(func() {
			now := s.config.Clock.Now()
			s.breathe(now)
			claim.Do(func() { f(now, s.root) })
			close(done)
		})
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

// Draws returns what managers have told this root of the present draw.
func (s *Server) Draws() *draws.Draws { return &s.draws }

// Jobs returns this root's records of jobs.
func (s *Server) Jobs() *joblog.Keeper { return s.jobs }

// PeerKey returns a secret that only roots have.
func (s *Server) PeerKey() string { return s.peerKey }

// NodeKey derives one of a node's keys.
func (s *Server) NodeKey(name string, serial uint64) cluster.NodeKey {
	return cluster.NodeKey{Key: s.secret.NodeKey(name, serial), Serial: serial}
}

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
	s.desk.Wait()
	if s.links != nil {
		s.links.Close()
	}
	if s.jobs != nil {
		err = errors.Join(err, s.jobs.Close())
	}
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	if s.ticket != nil {
		err = errors.Join(err, s.ticket.Close())
	}
	if s.mark != nil {
		err = errors.Join(err, s.mark.Close())
	}
	if s.loop != nil {
		s.loop.Close()
	}
	return err
}
