package rootd

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/peers"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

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
	s.directory.prove = secret.ProveRoots
	ca, err := c.Cluster.CA()
	if err != nil {
		return err
	}
	certificate, err := c.Cluster.RootCertificate()
	if err != nil {
		return err
	}
	hostCertificate, err := c.Cluster.HostCertificate(c.ID)
	if errors.Is(err, cluster.ErrOtherCA) {
		c.Log.Warn("a certificate is not used; delete it, or else copy today's ca.pem here", "cause", err)
		err = nil
	}
	if err != nil {
		return err
	}
	s.secret = secret
	s.peerKey, err = c.Cluster.PeerKey()
	if err != nil {
		return err
	}
	s.recoveryKey, err = c.Cluster.RecoveryKey()
	if err != nil {
		return err
	}
	s.loop, err = datagram.Listen(datagram.Config{
		Addr: addr, Sealer: seal.ForRoot(secret), Buffer: datagram.LargeBuffer,
		Clock: c.Clock, Log: c.Log, Filter: c.Filter, Network: c.Network, WatchNeighbours: true,
		Swamped:      func() bool { return s.root.Swamped() },
		OtherVersion: func(node string, serial uint64) { s.root.HeardOtherVersion(node, serial) },
	})
	if err != nil {
		return fmt.Errorf("%w; is this root %d's machine, and is its port free?", err, c.ID)
	}
	s.links = peers.New(peers.Config{
		ID: c.ID, Addrs: c.Cluster.Roots, Certificate: certificate, HostCertificate: hostCertificate, Dial: c.dial(), Log: c.Log,
		CA: ca, ServerName: cluster.ServerName, Time: cluster.CertificateTime,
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
	mark, err := s.openMark()
	if err != nil {
		return err
	}
	if len(c.Without) > 0 {
		c.Log.Warn("the others will go on without these roots, on your word that no machine was rolled back; leave out --without next time", "roots", c.Without)
	}
	if c.AcceptLoss {
		c.Log.Warn("if most disks are lost, the cluster will go on without their changes; leave out --accept-loss next time")
	}
	create, err := s.creation(stored, mark)
	if err != nil {
		return err
	}
	s.replica, err = consensus.New(consensus.Config{
		ID: c.ID, Replicas: len(c.Cluster.Roots), Vacant: c.Cluster.Vacant(), Create: create, Mark: mark, Without: c.Without,
		Ticket: s.openTicket(), KeepTicket: s.keepTicket,
		Acceptance: consensus.Acceptance{Given: c.AcceptLoss, Terms: uint64(c.Cap)}, LossEntry: s.lossEntry, Wall: s.ownWall, Steady: c.Clock.Now,
		Format: uint8(state.Newest), OldestFormat: uint8(state.OldestRunning), FormatOf: state.FormatOf, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, stored, network{s}, disk{s})
	if err != nil {
		return err
	}
	if stored.Lineage != 0 {
		joblog.NoteIfDeleted(c.DataDir, c.Log)
	}
	s.jobs = joblog.Open(c.DataDir, c.Log, create != 0 && c.Backup == nil)
	s.jobs.Clock = s.Now
	date := func() (time.Time, time.Duration) { return s.wall.read(s.ownWall()) }
	s.desk = bookkeeping.NewDesk()
	firstApplied := sync.OnceFunc(s.firstApplied)
	applied := func(current *state.State) {
		s.rehearsal.Store(current.Rehearsal)
		firstApplied()
		s.watchAdmin(current)
		s.directory.epoch.Store(current.Epoch)
		s.directory.recovered.Store(current.RecoveredIn != 0)
		s.jobs.Applied(current)
		s.draws.Applied(current)
		if c.Applied != nil {
			c.Applied(current)
		}
	}
	bookFault := func(cause any, stack []byte) {
		c.Log.Error("a bug has left a gap in the bills or in the ceiling's past; leases go on. Please report it", "cause", cause, "stack", string(stack))
	}
	s.root = root.New(root.Config{
		Genesis: s.genesis, Applied: applied, BookFault: bookFault, Draws: s.draws.Hear, Date: date, KeptClock: s.jobs.LastClock(), Time: s.replica.Time,
		Site: s.reachSite, Roots: func() wire.RootSums { return cluster.Sums(s.Roots()) }, Admin: c.trustedAdmin(), Stopwatch: s.config.Clock, Helper: helper{s}, Desk: s.desk,
		NeedsLowDisk: s.needsLowDisk, AfterReboot: func() bool { return s.replica.AfterReboot() && !c.Disposable },
		RootsVersion: func() wire.RootsVersion { return s.Roots().RootsVersion }, SkippedRoots: s.replica.HasSkipped, ProveRoots: s.directory.prove, Knock: s.knock,
	}, s.replica, outbox{s})
	return s.replica.Start(s.root)
}

// openMark returns the mark's stamp, or zero if there is none.
func (s *Server) openMark() (stamp uint64, err error) {
	c := s.config
	path := cmp.Or(c.Mark, c.Cluster.MarkFile(c.ID))
	if within(c.DataDir, path) {
		err = fmt.Errorf("%w: %s is inside the data directory, and an old copy of that would bring it back too", store.ErrNoMark, path)
	} else {
		s.mark, stamp, err = store.OpenMark(path)
	}
	if errors.Is(err, store.ErrNoMark) && c.Mark == "" {
		c.Log.Warn("an old copy of the data directory would pass for a whole one; name a writable file outside the data directory with --mark", "cause", err)
		return 0, nil
	}
	return stamp, err
}

func within(dir, path string) bool {
	dir, _ = filepath.Abs(dir) // they fail only without a working directory, and then Rel does
	path, _ = filepath.Abs(path)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// DataDir returns the root's data directory.
func (s *Server) DataDir() string { return s.config.DataDir }
