package rootd_test

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/protocol/datagram"
	"wattlease/internal/root"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

// slowLink returns an address that passes each connection on to target at 2 MB/s.
func slowLink(t *testing.T, target string) string {
	network := clustertest.HostOf(t).Network
	listener, err := network.Listen(netip.MustParseAddrPort(clustertest.FreeAddress(t)))
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(from net.Conn) {
		defer from.Close()
		to, err := network.Dial(t.Context(), "tcp", target)
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			buffer := make([]byte, 20_000)
			var n int
			if n, err = from.Read(buffer); err == nil {
				_, err = to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go pass(conn)
		}
	}()
	return listener.Addr().String()
}

// A restored cluster's first entry holds the whole backup. Heartbeats must not
// wait behind it, or no leader lasts long enough to commit it.
func TestEntryThatTakesSecondsToSendIsCommitted(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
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
	})
}

// The first entry of the largest cluster takes a second.
func TestEntryThatIsSlowToApplyCausesNoElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		const slowCap = 250_000
		r := startRoots(t, 3, func(c *rootd.Config) {
			pause := sync.OnceFunc(func() { time.Sleep(time.Duration(c.ID) * 400 * time.Millisecond) })
			c.Applied = func(s *state.State) {
				if s.Cap == slowCap {
					pause()
				}
			}
		})
		term := r.servers[r.setCap(200_000)].Replicas().Term
		r.setCap(slowCap)
		if after := r.servers[r.setCap(210_000)].Replicas().Term; after != term {
			t.Fatalf("the term went from %d to %d", term, after)
		}
	})
}

// Such work is a division among thousands of circuits, or a view of the largest cluster.
func TestOtherWorkOnALoopCausesNoElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		leader := r.setCap(200_000)
		term := r.servers[leader].Replicas().Term
		for _, busy := range [][]int{{leader}, {leader%3 + 1, (leader+1)%3 + 1}} {
			var releases []func()
			for _, id := range busy {
				releases = append(releases, clustertest.HoldLoop(r.servers[id]))
			}
			time.Sleep(1400 * time.Millisecond)
			for _, release := range releases {
				release()
			}
			if after := r.servers[r.setCap(210_000)].Replicas().Term; after != term {
				t.Fatalf("with roots %v busy, the term went from %d to %d", busy, term, after)
			}
		}
	})
}

// A read is answered from within the replica's code, which heartbeats otherwise wait for.
func TestALongReadHoldsUpNoHeartbeat(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		var sent [4]atomic.Int64 // by each root to the others
		r := startRoots(t, 3, func(c *rootd.Config) {
			c.PeerFilter = func(_ int, outbound bool) (pass datagram.Verdict) {
				if outbound {
					sent[c.ID].Add(1)
				}
				return pass
			}
		})
		r.await("a read during which its root went on sending", func() bool {
			leader, wentOn := r.setCap(200_000), make(chan bool, 1)
			r.do(leader, func(own *root.Root) {
				own.Read(func(err error) {
					before := sent[leader].Load()
					wentOn <- err == nil && poll.Until(func() bool { return sent[leader].Load() > before })
				})
			})
			return <-wentOn
		})
	})
}

// TestKeepalivesCoverABusyLoopAndEndForAStuckOne checks how soon, in virtual time.
func TestALeaderWhoseLoopIsStuckIsReplaced(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		stuck := r.setCap(200_000)
		defer clustertest.HoldLoop(r.servers[stuck])()
		r.await("another to lead", func() bool {
			return r.servers[stuck%3+1].Replicas().Leading || r.servers[(stuck+1)%3+1].Replicas().Leading
		})
	})
}
