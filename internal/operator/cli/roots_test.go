package cli

import (
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// rootsWithLastMissing returns a list in which root 1 leads.
func rootsWithLastMissing(count, missing int) (roots []api.Root) {
	for id := 1; id <= count; id++ {
		roots = append(roots, api.Root{ID: id, State: api.RootFollower})
		if id > count-missing {
			roots[id-1].State = api.RootMissing
		}
	}
	roots[0].State = api.RootLeader
	return roots
}

func TestCanStopSaysWhetherLeasesWouldResume(t *testing.T) {
	for _, c := range []struct {
		roots, missing int
		refusal        string
	}{
		{4, 0, ""}, {5, 1, ""}, {6, 1, ""},
		{3, 1, "until all roots are back"}, {4, 1, "until it is back"}, {6, 2, "until all roots but one are back"},
	} {
		roots := rootsWithLastMissing(c.roots, c.missing)
		err := canStop([]client.Probe{{Root: roots[0], Health: api.Health{Root: 1, Ready: true, Roots: roots}}}, 1)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%d of %d missing: %v", c.missing, c.roots, err)
		}
	}
}

func TestAnOddNumberOfRootsGetsAdvice(t *testing.T) {
	joining := rootsWithLastMissing(4, 1)
	joining[3].Change, joining[3].NonVoter = api.RootJoining, true
	for _, c := range []struct {
		roots []api.Root
		want  string
	}{
		{rootsWithLastMissing(3, 0), "four roots"}, {rootsWithLastMissing(5, 1), "six roots"},
		{rootsWithLastMissing(4, 0), ""}, {rootsWithLastMissing(6, 0), ""}, {joining, ""},
	} {
		if got := adviceOn(c.roots); !strings.HasPrefix(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%d roots: %q", len(c.roots), got)
		}
	}
}

func TestCanStopAsksAgainOnceARootHasNotAnswered(t *testing.T) {
	const leader, follower = api.RootLeader, api.RootFollower
	third := follower // as the others see it, in the second after it went silent
	probe := func() []client.Probe {
		defer func() { third = api.RootMissing }()
		return []client.Probe{answerOf(1, leader, follower, third), answerOf(2, leader, follower, third), {Root: api.Root{ID: 3, State: api.RootMissing}}}
	}
	if err := canStopAfter(probe, 2); err == nil {
		t.Error("root 2 may stop")
	}
}
