package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/joblog"
)

// answerOf returns the answer of a root that sees the roots in these states.
func answerOf(id int, states ...string) client.Probe {
	health := api.Health{Root: id, Ready: states[id-1] == api.RootLeader || states[id-1] == api.RootFollower}
	for i, state := range states {
		health.Roots = append(health.Roots, api.Root{ID: i + 1, State: state})
	}
	return client.Probe{Root: health.Roots[id-1], Health: health}
}

func TestRootIsReplacedOnlyBesideAWorkingMajority(t *testing.T) {
	const leader, follower, recovering, missing = api.RootLeader, api.RootFollower, api.RootRecovering, api.RootMissing
	silent := client.Probe{Root: api.Root{ID: 3, State: missing}}
	seenByBoth := func(states ...string) []client.Probe {
		return []client.Probe{answerOf(1, states...), answerOf(2, states...), silent}
	}
	first := answerOf(1, leader, follower, missing)
	copying := answerOf(2, leader, follower, missing)
	copying.Health.Copying = true
	for _, c := range []struct {
		probes []client.Probe
		want   string
	}{
		{seenByBoth(leader, follower, missing), "<nil>"},
		{seenByBoth(recovering, recovering, missing), "last copy"},
		{seenByBoth(leader, recovering, missing), "last copy"},
		{[]client.Probe{first, first, silent}, "last copy"}, // two addresses lead to one root
		{[]client.Probe{first, copying, silent}, "root 2 has yet to copy"},
		{seenByBoth(leader, follower, follower), "root 1 hears it"},
		{seenByBoth(leader, follower, missing, follower, missing), "counts 5 roots"},
	} {
		if got := fmt.Sprint(canReplace(c.probes, 3, true)); !strings.Contains(got, c.want) {
			t.Errorf("%+v gave %s, want %q", c.probes, got, c.want)
		}
	}
	if err := canReplace(seenByBoth(recovering, recovering, missing), 3, false); err != nil {
		t.Errorf("with no data to lose: %v", err)
	}
}

func TestOnlyAStoppedRootsOwnDataIsSetAside(t *testing.T) {
	dir := t.TempDir()
	running, _, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	label := consensus.Label{Seat: consensus.Seat{ID: 1, Replicas: 3}}
	if err := errors.Join(running.Write(consensus.Write{Label: label, From: 1}), os.WriteFile(filepath.Join(dir, joblog.FileName), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	expect := func(id int, dryRun bool, want string, moved int) {
		t.Helper()
		_, err := setDataAside(dir, id, dryRun)
		kept, _ := filepath.Glob(filepath.Join(dir, "*.db.replaced-*"))
		if !strings.Contains(fmt.Sprint(err), want) || len(kept) != moved {
			t.Errorf("root %d gave %v and set %v aside, want %q and %d files", id, err, kept, want, moved)
		}
	}
	expect(1, true, "stop it first", 0)
	expect(1, false, "stop it first", 0)
	if err := running.Close(); err != nil {
		t.Fatal(err)
	}
	expect(3, false, "the data of root 1", 0)
	expect(1, true, "<nil>", 0)
	expect(1, false, "<nil>", 2)
}
