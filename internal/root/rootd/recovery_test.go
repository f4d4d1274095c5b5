package rootd_test

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/clustertest"
)

// backUp saves a cap of 200 kW first.
func (r *roots) backUp() (backup []byte) {
	r.do(r.setCap(200_000), func(r *root.Root) { backup = r.State().Snapshot() })
	return backup
}

func TestARestoreOrACreationFailsInAClusterThatIsInPlace(t *testing.T) {
	for name, restores := range map[string]bool{"restore": true, "creation": false} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			r := startRoots(t, 3, func(c *rootd.Config) { c.Disposable = true })
			backup := r.backUp()
			r.expectCap(200_000)
			r.stop(1)
			config := *r.configs[1]
			config.DataDir, config.MustCreate = t.TempDir(), !restores
			if restores {
				config.Backup = backup
			}
			server, err := rootd.Start(config)
			check(t, err)
			r.await("it to hold a cluster or stop", func() bool { return server.Created() || server.Context().Err() != nil })
			if err := server.Close(); server.Created() || err == nil || !strings.Contains(err.Error(), "nothing was restored or created") {
				t.Fatalf("created is %v, and the error %v", server.Created(), err)
			}
		})
	}
}

// One surviving root is no majority, so it admits nobody.
func TestARestoreBesideASurvivorFailsAndTakesInNoRecords(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		backup := r.backUp()
		r.expectCap(200_000)
		r.stop(1, 2)
		config := *r.configs[1]
		config.DataDir, config.Backup, config.Records = t.TempDir(), backup, iotest.ErrReader(errors.New("the records were read"))
		server, err := rootd.Start(config)
		check(t, err)
		r.await("it to stop", func() bool { return server.Context().Err() != nil })
		if err := server.Close(); err == nil || !strings.Contains(err.Error(), "nothing was restored or created") {
			t.Fatalf("the restore gave %v", err)
		}
	})
}

func TestARestoreIsRefusedIfTheNamedAdminHasExpired(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := newRoots(t, 3, nil)
		config := *r.configs[1]
		admin := state.Account{Name: "ana", Role: state.AdminRole, Hash: config.Cluster.AdminHash, Expires: 1000}
		first, err := (&state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 300_000, Nodes: "n[01-64]", Accounts: []state.Account{admin}}).First()
		check(t, err)
		config.Backup = first.Snapshot()
		if _, err := rootd.Start(config); err == nil || !strings.Contains(err.Error(), "has expired") {
			t.Fatalf("the restore gave %v", err)
		}
	})
}

func TestARestoreDoesNotBringBackTheFirstAdminsToken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		backup := r.backUp()
		r.save(state.Request{Kind: state.AddToken, Account: &state.Account{Name: "next", Role: state.AdminRole, Hash: [32]byte{1}}})
		r.save(state.Request{Kind: state.RevokeToken, Name: "admin"})
		r.await("the revocation to be noted", r.configs[1].Cluster.AdminRevoked)
		r.stop(1, 2, 3)
		config := *r.configs[1]
		config.DataDir, config.Backup = t.TempDir(), backup
		if _, err := rootd.Start(config); err == nil || !strings.Contains(err.Error(), "was revoked") {
			t.Fatalf("the restore gave %v", err)
		}
	})
}

func TestACreationWhereAClusterWasIsARecovery(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.setCap(200_000)
		r.expectCap(200_000)
		r.stop(1, 2, 3)
		r.dropMarks()
		for _, c := range r.configs {
			c.DataDir, c.AcceptLoss, c.Cap = t.TempDir(), true, 180_000
		}
		r.start(1, 2, 3)
		r.expectCap(180_000)
		r.do(1, func(r *root.Root) {
			if !r.State().Recovering {
				t.Error("it does not wait for the agents")
			}
		})
	})
}

func TestARootThatKeepsRunningTrustsTheAdminThatItsFileNowNames(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		next := state.Account{Name: "next", Role: state.AdminRole, Hash: [32]byte{1}}
		r.save(state.Request{Kind: state.AddToken, Account: &next})
		r.setCap(200_000)
		r.expectCap(200_000)
		r.nameAdmin(r.configs[1].Cluster.AdminHash, next.Hash)
		r.stop(2, 3)
		for _, c := range []*rootd.Config{r.configs[2], r.configs[3]} {
			c.DataDir, c.Create, c.AcceptLoss, c.Cap = t.TempDir(), false, true, 180_000
		}
		r.start(2, 3)
		r.expectCap(180_000)
		r.do(1, func(r *root.Root) {
			for _, a := range r.Accounts() {
				if a.InDoubt == (a.Name == next.Name) {
					t.Errorf("%s is in doubt: %t", a.Name, a.InDoubt)
				}
			}
		})
		r.nameAdmin(next.Hash, r.configs[1].Cluster.AdminHash)
		r.await("a file that is changed after the recovery to count", func() (counts bool) {
			r.do(1, func(r *root.Root) {
				counts = !slices.ContainsFunc(r.Accounts(), func(a state.Account) bool { return a.InDoubt != (a.Name == next.Name) })
			})
			return counts
		})
	})
}

func (r *roots) nameAdmin(before, after [32]byte) {
	path := filepath.Join(r.configs[1].Cluster.Dir, "cluster.yaml")
	text, err := os.ReadFile(path)
	check(r.t, err)
	check(r.t, os.WriteFile(path, []byte(strings.Replace(string(text), hex.EncodeToString(before[:]), hex.EncodeToString(after[:]), 1)), 0o600))
}

// Root 2's clock is the median, and the only one that counts as right.
func TestAnEpochGoesByTheMajoritysClocks(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, func(c *rootd.Config) { c.ClockError = time.Duration(c.ID) * time.Hour })
		expectEpoch := func(of string) {
			r.expectCap(200_000)
			r.do(1, func(running *root.Root) {
				if off := time.Until(time.Unix(int64(running.State().Epoch), 0)) - r.configs[2].ClockError; off.Abs() > 10*time.Minute {
					t.Errorf("the epoch of %s is %v from the majority's time", of, off)
				}
			})
		}
		r.setCap(200_000)
		expectEpoch("a creation")
		r.stop(1, 2, 3)
		for id, c := range r.configs {
			c.Create, c.AcceptLoss, c.Cap, c.ClockError = false, true, 200_000, c.ClockError+24*time.Hour
			if id != 1 {
				c.DataDir = t.TempDir()
			}
		}
		r.start(1, 2, 3)
		expectEpoch("an accepted loss")
	})
}

func TestALeaderThatHasYetToApplyALossIsNoForkOfTheOldEpoch(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.setCap(200_000)
		r.expectCap(200_000)
		r.stop(2, 3)
		survivor, held := r.servers[1], make(chan struct{})
		later := wire.RootsVersion{Epoch: survivor.Roots().Epoch, Index: 1 << 20}
		r.await("root 1 to follow", func() bool { return !survivor.Replicas().Leading })
		r.do(1, func(r *root.Root) { r.Look(time.Second, func(*state.State) { <-held }) })
		for id := 2; id <= 3; id++ {
			c := r.configs[id]
			c.DataDir, c.Create, c.AcceptLoss, c.Cap = t.TempDir(), false, true, 190_000
		}
		r.start(2, 3)
		r.await("root 1 to be elected", func() bool { return survivor.Replicas().Leading })
		survivor.Deliver(&wire.Hello{Roots: wire.RootsQuery{Has: later}})
		time.Sleep(200 * time.Millisecond)
		close(held)
		r.expectCap(190_000)
	})
}

func TestARevocationThatCannotBeNotedIsTriedAgain(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := startRoots(t, 3, nil)
		r.save(state.Request{Kind: state.AddToken, Account: &state.Account{Name: "next", Role: state.AdminRole, Hash: [32]byte{1}}})
		time.Sleep(time.Second) // every root has noted the creation
		dir := filepath.Dir(r.configs[1].Cluster.AdminRevokedFile())
		check(t, os.Rename(dir, dir+".away"))
		r.save(state.Request{Kind: state.RevokeToken, Name: "admin"})
		time.Sleep(3 * time.Second)
		check(t, os.Rename(dir+".away", dir))
		r.await("the revocation to be noted", r.configs[1].Cluster.AdminRevoked)
	})
}
