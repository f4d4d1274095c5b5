package rootd

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/peers"
	"wattlease/internal/root/consensus/store"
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
		Clock: c.Clock, Log: c.Log, Filter: c.Filter, WatchNeighbours: true,
	})
	if err != nil {
		return fmt.Errorf("%w; is this root %d's machine, and is its port free?", err, c.ID)
	}
	s.links = peers.New(peers.Config{
		ID: c.ID, Addrs: c.Cluster.Roots, Certificate: certificate, Log: c.Log,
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
