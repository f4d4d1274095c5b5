package apiserver_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root"
	"wattlease/internal/testutil/clustertest"
)

// machines is a cluster whose roots each have a directory of their own. Config's is the safe copy.
type machines struct {
	*clustertest.Cluster
	t *testing.T
}

func startMachines(t *testing.T) machines {
	m := machines{clustertest.Start(t), t}
	for id := range m.Roots {
		m.StopRoot(id)
		m.install(id)
		m.StartRoot(id)
		time.Sleep(5 * time.Second)
	}
	return m
}

// install gives a root a new copy of the safe copy.
func (m machines) install(id int) {
	dir := m.t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(m.Config.Dir)))
	for _, secret := range must(filepath.Glob(filepath.Join(dir, "roots", "*"))) {
		must(0, os.Chmod(secret, 0o600))
	}
	m.Roots[id].Cluster = must(cluster.Load(dir))
}

// recover loses every disk, and some machines. With no backup, it creates the cluster again.
func (m machines) recover(backup []byte, lost ...int) {
	for id := range m.Roots {
		m.StopRoot(id)
	}
	for _, id := range lost {
		m.install(id)
	}
	for id, config := range m.Roots {
		config.DataDir, config.Backup, config.AcceptLoss, config.Cap = m.t.TempDir(), backup, backup == nil, clustertest.Cap
		m.StartRoot(id)
	}
	time.Sleep(5 * time.Second)
}

func (m machines) withRootsKeys(token string) *client.Client {
	c := must(client.New(client.Config{Roots: m.Config.Roots, CA: must(m.Config.CA()), Dial: m.Host.Dial, Token: token, RecoveryKey: must(m.Config.RecoveryKey())}))
	m.t.Cleanup(c.Close)
	return c
}

func TestTheFilesTokenWorksAloneAfterARestoreOnlyIfMostRootsVouchForIt(t *testing.T) {
	for _, lost := range [][]int{{1}, {1, 2}, {2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			clustertest.Virtual(t, func(t *testing.T) {
				m, ctx := startMachines(t), t.Context()
				m.recover(m.backUp(), lost...)
				if _, err := m.Admin.SetCap(ctx, api.SetCap{CapW: 500_000}); (err == nil) != (len(lost) == 1) {
					t.Errorf("with machines %v lost, the token alone got %v", lost, err)
				}
				must(m.withRootsKeys(m.AdminToken).ConfirmTokens(ctx, api.ConfirmTokens{}))
				must(m.Admin.SetCap(ctx, api.SetCap{CapW: 510_000}))
			})
		})
	}
}

func TestAClusterThatIsCreatedAgainFromCopiesGetsANewFirstToken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		m, ctx := startMachines(t), t.Context()
		m.recover(nil, 1, 2, 3)
		if _, err := m.withRootsKeys(m.AdminToken).WhoAmI(ctx); err == nil || !strings.Contains(err.Error(), "--recover") {
			t.Fatalf("the old token got %v", err)
		}
		if _, err := createAdmin(ctx, m.Client(""), "thief"); err == nil {
			t.Error("a token was made without the roots' keys")
		}
		if _, err := m.withRootsKeys("").CreateToken(ctx, api.CreateToken{Name: "brief", Role: api.RoleAdmin, SHA256: strings.Repeat("1", 64), Expires: time.Now().Add(time.Hour)}); err == nil {
			t.Error("the only admin's token expires")
		}
		must(m.Client(must(createAdmin(ctx, m.withRootsKeys(""), "ana"))).ConfirmTokens(ctx, api.ConfirmTokens{}))
		if _, err := createAdmin(ctx, m.withRootsKeys(""), "late"); err == nil {
			t.Error("the roots' keys made a token after the confirmation")
		}
		if _, err := m.Admin.WhoAmI(ctx); err == nil {
			t.Error("the confirmation revived the old token")
		}
	})
}

func createAdmin(ctx context.Context, c *client.Client, name string) (string, error) {
	token, hash := cluster.NewToken()
	_, err := c.CreateToken(ctx, api.CreateToken{Name: name, Role: api.RoleAdmin, SHA256: hex.EncodeToString(hash[:])})
	return token, err
}

func TestOneCopiedDirectoryDropsNoTokenWhicheverRootLeads(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		m := startMachines(t)
		for copyLed, round := false, 0; !copyLed && round < 30; round++ {
			id := round%3 + 1
			m.recover(nil, id)
			copyLed = m.Server(id).Replicas().Leading
			must(m.Admin.ConfirmTokens(t.Context(), api.ConfirmTokens{}))
			time.Sleep(time.Second)
		}
	})
}

func TestNewTokensFromCopiesAdmitNoTokenAlone(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		m := startMachines(t)
		for _, config := range m.Roots {
			config.NewTokens = true
		}
		m.recover(m.backUp(), 1, 2, 3)
		if _, err := m.Admin.WhoAmI(t.Context()); err == nil {
			t.Error("the token works alone")
		}
		must(m.withRootsKeys(m.AdminToken).ConfirmTokens(t.Context(), api.ConfirmTokens{}))
	})
}

func (m machines) backUp() (backup []byte) {
	must(0, m.Server(1).Do(m.t.Context(), func(_ clock.Time, r *root.Root) { backup = r.State().Snapshot() }))
	return backup
}

func TestRootsThatHearOfAnEarlierClusterVouchForNoToken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		m := startMachines(t)
		m.StartNodes()
		must(0, os.Remove(m.Config.CreatedFile()))
		for id, config := range m.Roots {
			m.StopRoot(id)
			m.install(id)
			config.DataDir = t.TempDir()
		}
		for id := range m.Roots {
			m.StartRoot(id)
		}
		time.Sleep(10 * time.Second)
		if _, err := m.Admin.WhoAmI(t.Context()); err == nil {
			t.Error("the token works alone")
		}
		must(m.withRootsKeys(m.AdminToken).ConfirmTokens(t.Context(), api.ConfirmTokens{}))
	})
}

func TestRootsVouchForNoTokenThatTheyHaveOnlyReplayed(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		m := startMachines(t)
		for id := 1; id <= 2; id++ {
			m.StopRoot(id)
			m.install(id)
			m.Roots[id].DataDir, m.Roots[id].Create, m.Roots[id].AcceptLoss = t.TempDir(), false, true
		}
		m.StartRoot(1)
		m.StartRoot(2)
		time.Sleep(10 * time.Second)
		if _, err := m.Admin.WhoAmI(t.Context()); err == nil || !strings.Contains(err.Error(), "only 1 of 3") {
			t.Errorf("the token alone got %v", err)
		}
	})
}

func TestNoNodeFollowsARehearsalOnTheRealRootsMachines(t *testing.T) {
	for _, rehearse := range []bool{false, true} {
		clustertest.VirtualSubtest(t, fmt.Sprint(rehearse), func(t *testing.T) {
			m := startMachines(t)
			m.StartNodes()
			for _, config := range m.Roots {
				config.Rehearse = rehearse
			}
			m.recover(m.backUp())
			time.Sleep(time.Minute)
			if status := must(m.Admin.Status(t.Context())); (status.Answering == 0) != rehearse {
				t.Errorf("%d nodes answer", status.Answering)
			}
		})
	}
}
