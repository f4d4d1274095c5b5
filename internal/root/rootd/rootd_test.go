package rootd_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/poll"
)

func TestSavedChangeSurvivesEveryKindOfDisk(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.setCap(200_000)
		old := map[int][]byte{}
		for id := 1; id <= 3; id++ {
			r.stop(id)
			data, err := os.ReadFile(r.file(id))
			check(t, err)
			old[id] = data
			r.start(id)
			r.expectCap(200_000)
		}
		for i, spoil := range []func(id int) error{
			func(id int) error { return os.RemoveAll(r.configs[id].DataDir) },
			func(id int) error { return os.WriteFile(r.file(id), old[id], 0o600) },
			func(id int) error { return os.Truncate(r.file(id), 9000) },
		} {
			want := power.Watts(210_000 + i)
			leader := r.setCap(want)
			r.stop(leader)
			check(t, spoil(leader))
			r.start(leader) // with Create still set
			r.expectCap(want)
		}
	})
}

func TestPowerCut(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 5, nil)
		r.setCap(200_000)
		r.expectCap(200_000)
		r.stop(1, 2, 3, 4, 5)
		check(t, os.RemoveAll(r.configs[1].DataDir))
		r.start(1, 2, 3, 5)
		r.await("root 4 to be named", func() bool {
			return strings.Contains(r.servers[2].Replicas().Waiting, "waiting for roots [4]")
		})
		if err := r.submit(2, capOf(190_000)); !errors.Is(err, root.ErrNotLeader) {
			t.Errorf("a root that is recovering answered %v", err)
		}
		r.start(4)
		r.expectCap(200_000)

		r.stop(1, 2, 3, 4, 5)
		r.dropMarks()
		r.configs[3].Without = []int{4}
		r.start(1, 2, 3, 5)
		r.expectCap(200_000)
	})
}

// Roots 1 and 2 save a lowering while root 3 is down. Root 1 dies, and root 2 comes back
// with a copy from before, which would make a majority with root 3.
func TestOldCopyMakesNoMajority(t *testing.T) {
	for name, markToo := range map[string]bool{"of the data": false, "of the data and the mark": true} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			r := startRoots(t, 3, nil)
			r.setCap(250_000)
			r.expectCap(250_000)
			r.stop(2, 3)
			paths := []string{r.file(2)}
			if markToo {
				paths = append(paths, r.configs[2].Cluster.MarkFile(2))
			}
			copies := t.TempDir()
			for i, path := range paths {
				data, err := os.ReadFile(path)
				check(t, errors.Join(err, os.WriteFile(filepath.Join(copies, fmt.Sprint(i)), data, 0o600)))
			}
			r.start(2, 3)
			r.expectCap(250_000)
			r.stop(3)
			r.setCap(200_000)
			r.stop(1, 2)
			for i, path := range paths {
				check(t, os.Rename(filepath.Join(copies, fmt.Sprint(i)), path))
			}
			if !markToo { // the mark must then expose the copy even to an operator who gives root 1 up
				r.configs[3].Without = []int{1}
			}
			r.start(2, 3)
			r.await("root 3 to hear root 2, and to miss root 1", func() bool {
				status := r.servers[3].Replicas()
				return status.Replicas[1].Last > 0 && strings.Contains(status.Waiting, "waiting for roots [1]")
			})
			if phase := r.servers[2].Replicas().Phase(); phase != consensus.Recovering {
				t.Errorf("the old copy is %v", phase)
			}
			if disk := r.servers[2].Replicas().Replicas[1].Disk; (disk == consensus.Whole) != markToo {
				t.Errorf("the old copy's disk is %v", disk)
			}
			r.start(1)
			r.expectCap(200_000)
		})
	}
}

func TestRootWithNowhereToKeepAMarkStillWorks(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, func(c *rootd.Config) {
			if c.ID == 1 {
				c.DataDir = c.Cluster.Dir
			}
		})
		r.setCap(200_000)
		r.stop(1)
		r.start(1)
		r.expectCap(200_000)
		if _, err := os.Stat(r.configs[1].Cluster.MarkFile(1)); err == nil {
			t.Error("it keeps a mark inside its data directory")
		}
	})
}

// The roots have agreed on a lineage, but have not saved the backup.
func TestRestoreThatWasStoppedDoesNotBringBackTheFirstCap(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := newRoots(t, 3, func(c *rootd.Config) { c.Create = false })
		for _, c := range r.configs {
			disk, _, err := store.Open(c.DataDir)
			check(t, err)
			label := consensus.Label{Lineage: 7, Term: 1, Soundness: consensus.Whole}
			check(t, errors.Join(disk.Write(consensus.Write{Label: label, From: 1}), disk.Close()))
		}
		r.start(1, 2, 3)
		r.await("the roots to say so", func() bool { return strings.Contains(r.log.String(), "stopped half-way") })
	})
}

func TestRootMovesToNewAddress(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.setCap(200_000)
		r.stop(3)
		moved := *r.configs[1].Cluster
		moved.Roots = []string{moved.Roots[0], moved.Roots[1], clustertest.FreeAddress(t)}
		r.configs[3].Cluster, r.configs[3].DataDir = &moved, t.TempDir()
		r.start(3)
		r.expectCap(200_000)
		r.await("root 2 to say where root 3 is", func() bool { return r.servers[2].Find(3).Address == moved.Roots[2] })
		r.stop(1)
		r.setCap(200_001)
	})
}

func TestRestore(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		var backup []byte
		var epoch uint64
		r.do(r.setCap(200_000), func(r *root.Root) { backup, epoch = r.State().Snapshot(), r.State().Epoch })
		r.expectCap(200_000)
		r.stop(1, 2, 3)
		for _, config := range r.configs {
			config.Backup, config.Cap = backup, 200_000
			if _, err := rootd.Start(*config); err == nil || !strings.Contains(err.Error(), "already holds a cluster") {
				t.Errorf("restoring over a cluster gave %v", err)
			}
			config.DataDir = t.TempDir()
		}

		r.configs[3].Backup = nil
		r.start(1, 2, 3)
		r.await("the roots to disagree", func() bool { return strings.Contains(r.servers[1].Replicas().Waiting, "the same") })
		r.stop(3)
		r.configs[3].Backup = backup
		r.start(3)
		r.expectCap(200_000)
		r.do(1, func(r *root.Root) {
			if r.State().Epoch <= epoch {
				t.Errorf("the epoch went from %d to %d", epoch, r.State().Epoch)
			}
		})
	})
}

// stoppable is a clock that stands still once it is told to.
type stoppable struct {
	clock.Clock
	at atomic.Int64
}

func (c *stoppable) Now() clock.Time {
	if at := c.at.Load(); at != 0 {
		return clock.Time(at)
	}
	return c.Clock.Now()
}

func TestFaultyLeaderIsReplaced(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		var clocks [4]stoppable
		var deaf atomic.Int64
		r := startRoots(t, 3, func(c *rootd.Config) {
			clocks[c.ID].Clock, c.Clock = c.Clock, &clocks[c.ID]
			c.PeerFilter = func(_ int, outbound bool) datagram.Verdict {
				return datagram.Verdict{
					Drop: !outbound && deaf.Load() == int64(c.ID), Duplicate: outbound, DuplicateDelay: 5 * time.Millisecond,
				}
			}
		})
		first := r.setCap(200_000)
		deaf.Store(int64(first))
		second := r.setCap(200_001)
		if second == first {
			t.Fatal("a leader that hears nothing saved a change")
		}
		deaf.Store(0)
		r.expectCap(200_001)

		clocks[second].at.Store(int64(clocks[second].Now()))
		r.await("another leader", func() bool { return r.setCap(200_002) != second })
	})
}

func TestEmptyRootIsSentASnapshot(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		for range 16 {
			r.save(bulk(1 << 20))
			r.setCap(200_001)
		}
		r.stop(1)
		check(t, os.RemoveAll(r.configs[1].DataDir))
		var applied atomic.Int64
		r.configs[1].Applied = func(*state.State) { applied.Add(1) }
		r.start(1)
		r.expectCap(200_001)
		if n := applied.Load(); n > 32 {
			t.Errorf("the root was sent the whole log, of %d entries", n)
		}
	})
}

func TestCreateLeftOnDoesNotBringBackTheFirstCap(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		file := r.configs[1].Cluster
		r.setCap(200_000)
		r.await("the creation to be noted", file.Created)
		r.stop(1, 2, 3)
		for _, c := range r.configs {
			c.DataDir = t.TempDir()
		}
		r.start(1, 2, 3)
		for _, server := range r.servers {
			r.await("the root to refuse", func() bool { return strings.Contains(server.Replicas().Waiting, "every root is empty") })
		}
		r.stop(1, 2, 3)
		check(t, os.Remove(file.CreatedFile()))
		r.start(1, 2, 3)
		r.expectCap(file.Cap)
	})
}

func TestADisposableClusterLeavesNoNote(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, func(c *rootd.Config) { c.Disposable = true })
		r.setCap(200_000)
		r.expectCap(200_000)
		if r.stop(1, 2, 3); r.configs[1].Cluster.Created() {
			t.Error("the lab's next run could not create its cluster")
		}
	})
}

func TestPortServesAPIAndOnlyRootsAsPeers(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, func(c *rootd.Config) {
			c.Handler = func(*rootd.Server) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.Proto) })
			}
		})
		file := r.configs[1].Cluster
		ca, err := file.CA()
		check(t, err)
		for proto, h2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
			client := http.Client{Transport: &http.Transport{DialContext: clustertest.HostOf(t).Dial, TLSClientConfig: &tls.Config{RootCAs: ca}, ForceAttemptHTTP2: h2}}
			response, err := client.Get("https://" + file.Roots[0])
			check(t, err)
			body, err := io.ReadAll(response.Body)
			check(t, errors.Join(err, response.Body.Close()))
			if string(body) != proto {
				t.Errorf("got %q, want %q", body, proto)
			}
		}

		foreign, err := createCluster(t, file.Roots).RootCertificate()
		check(t, err)
		for _, certificate := range []tls.Certificate{{}, foreign} {
			conn, err := clustertest.DialTLS(t, file.Roots[0], &tls.Config{
				RootCAs: ca, ServerName: cluster.ServerName, NextProtos: []string{"wattlease-root/3"},
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
			})
			check(t, err)
			check(t, conn.SetDeadline(time.Now().Add(poll.Patience)))
			if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "remote error: tls") {
				t.Errorf("a peer without the roots' certificate got %v", err)
			}
			conn.Close()
		}
	})
}

func TestStartSaysWhatIsWrong(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.expectCap(r.configs[1].Cluster.Cap)
		r.stop(2, 3)
		for want, spoil := range map[string]func(*rootd.Config){
			"lists roots 1 to 3": func(c *rootd.Config) { c.ID = 4 },
			"is its port free":   func(c *rootd.Config) { c.ID = 1 },
			"another root":       func(c *rootd.Config) { c.DataDir = r.configs[1].DataDir },
			"belongs to root 3":  func(c *rootd.Config) { c.DataDir = r.configs[3].DataDir },
			"not a directory":    func(c *rootd.Config) { c.DataDir = r.file(1) },
			"inside the data":    func(c *rootd.Config) { c.Mark = filepath.Join(c.DataDir, "mark") },
			"mark writable":      func(c *rootd.Config) { c.Mark = t.TempDir() },
			"without itself":     func(c *rootd.Config) { c.Without = []int{2} },
			"not a snapshot":     func(c *rootd.Config) { c.DataDir, c.Backup = t.TempDir(), []byte("text") },
		} {
			config := *r.configs[2]
			spoil(&config)
			if _, err := rootd.Start(config); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
		r.start(2) // none of those kept the port or the directory
	})
}

func TestDoThatFailsNeverRuns(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		server, held, release := r.servers[1], make(chan struct{}), make(chan struct{})
		go func() { _ = server.Do(t.Context(), func(clock.Time, *root.Root) { close(held); <-release }) }()
		<-held
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		never := func(clock.Time, *root.Root) { t.Error("it ran") }
		if err := server.Do(ctx, never); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		close(release)
		r.do(1, func(*root.Root) {})
		r.stop(1)
		if server.Do(t.Context(), never) == nil || server.Context().Err() == nil {
			t.Error("a closed root still takes work")
		}
	})
}

func BenchmarkCommit(b *testing.B) {
	r := startRoots(b, 5, nil)
	leader := r.setCap(200_000)
	for b.Loop() {
		check(b, r.submit(leader, capOf(200_000)))
	}
}

// BenchmarkSizes gives each number of roots a notice in turn, so that a busy host slows them alike. It reports each one's waits.
func BenchmarkSizes(b *testing.B) {
	for _, kind := range []string{"commit", "notice"} {
		b.Run(kind, func(b *testing.B) {
			var submit []func(state.Request) error
			for size := 3; size <= 6; size++ {
				r := startRoots(b, size, nil)
				leader := r.setCap(200_000)
				submit = append(submit, func(request state.Request) error { return r.submit(leader, request) })
			}
			waits := make([][]time.Duration, len(submit))
			for round := 0; b.Loop(); round++ {
				request := capOf(200_000)
				if job := fmt.Sprint("j", round/2); kind == "notice" {
					request = []state.Request{{Kind: state.StartJob, Name: job, Nodes: "n[001-010]"}, {Kind: state.EndJob, Name: job}}[round%2]
				}
				for i := range submit {
					began := time.Now()
					check(b, submit[i](request))
					waits[i] = append(waits[i], time.Since(began))
				}
			}
			for i, all := range waits {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2].Seconds()*1000, fmt.Sprintf("ms-p50-of-%d", i+3))
				b.ReportMetric(all[len(all)*99/100].Seconds()*1000, fmt.Sprintf("ms-p99-of-%d", i+3))
			}
		})
	}
}
