package rootd_test

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"wattlease/internal/root"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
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

// startWithSlowEntries returns roots that each take as long as they are told over an entry that sets slowCap.
func startWithSlowEntries(t *testing.T, length func(id int) time.Duration) *roots {
	return startRoots(t, 3, func(c *rootd.Config) {
		pause := sync.OnceFunc(func() { time.Sleep(length(c.ID)) })
		c.Applied = func(s *state.State) {
			if s.Cap == slowCap {
				pause()
			}
		}
	})
}

const slowCap = 250_000

var slowEntry = state.Request{Kind: state.SetCap, Watts: slowCap, Title: strings.Repeat("x", 1<<20)}

// The first entry of the largest cluster takes a second.
func TestEntryThatIsSlowToApplyCausesNoElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startWithSlowEntries(t, func(id int) time.Duration { return time.Duration(id+1) * time.Second })
		term := r.servers[r.setCap(200_000)].Replicas().Term
		r.save(slowEntry)
		r.expectCap(slowCap)
		if after := r.servers[r.setCap(210_000)].Replicas().Term; after != term {
			t.Fatalf("the term went from %d to %d", term, after)
		}
	})
}

func TestALeaderThatIsStuckAtAnEntryResigns(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		var lengths [4]time.Duration
		r := startWithSlowEntries(t, func(id int) time.Duration { return lengths[id] })
		stuck := r.setCap(200_000)
		lengths[stuck] = time.Minute
		r.do(stuck, func(own *root.Root) { own.Submit(slowEntry, func(state.Result, error) {}) })
		r.expectSuccessor(stuck, 5300*time.Millisecond)
	})
}

func (r *roots) expectSuccessor(leader int, within time.Duration) {
	r.t.Helper()
	time.Sleep(within)
	if !r.servers[leader%3+1].Replicas().Leading && !r.servers[(leader+1)%3+1].Replicas().Leading {
		r.t.Errorf("root %d has no successor after %v", leader, within)
	}
}

// All the pieces wait together, and so make one turn of 4 s.
func TestALongTurnOfShortPiecesCausesNoElection(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		leader := r.setCap(200_000)
		term := r.servers[leader].Replicas().Term
		for _, busy := range [][]int{{leader}, {leader%3 + 1, (leader+1)%3 + 1}} {
			var pieces sync.WaitGroup
			for _, id := range slices.Repeat(busy, 100) {
				pieces.Go(func() { r.do(id, func(*root.Root) { time.Sleep(40 * time.Millisecond) }) })
			}
			pieces.Wait()
			if after := r.servers[r.setCap(210_000)].Replicas().Term; after != term {
				t.Fatalf("with roots %v busy, the term went from %d to %d", busy, term, after)
			}
		}
	})
}

func TestALeaderWhoseLoopHangsIsReplacedAtOnce(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		hung := r.setCap(200_000)
		time.Sleep(10 * time.Second) // in which the first election's back-off ends
		term := r.servers[hung].Replicas().Term
		defer clustertest.HoldLoop(r.servers[hung])()
		time.Sleep(330 * time.Millisecond)
		if r.servers[hung%3+1].Replicas().Term == term {
			t.Error("no election has begun")
		}
		r.expectSuccessor(hung, 3*time.Second) // which allows for split votes
	})
}
