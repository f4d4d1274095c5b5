package player

import (
	"fmt"
	"slices"
	"testing"

	"wattlease/internal/verify/scenario"
)

func parse(t *testing.T, rest string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("duration: 20s\nmachine: {nodes: 128, cap: 300kW, enclave_size: 64, roots: 5, managers: 2, nodes_per_process: 4}\n" + rest))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestNoticesWaitForEachOther(t *testing.T) {
	s := parse(t, `jobs:
  - {id: a, nodes: n0001, start: 6s, end: 9s, power: 2kW}
  - {id: a, nodes: n0001, end: 5s, power: 2kW}
  - {id: b, nodes: n0002, power: 2kW}
  - {id: quiet, nodes: n0003, start: 1s, power: 2kW, announce: false}
`)
	for comesBack, want := range map[bool][]string{
		false: {"list of 2, 0s to 30s, after -1", "end of 1, 5s to 30s, after 0", "start of 1, 6s to 9s, after 1", "end of 1, 9s to 30s, after 2"},
		true: {
			"start of 1, 0s to 5s, after -1", "end of 1, 5s to 30s, after 0", "start of 1, 0s to 20s, after -1",
			"start of 1, 6s to 9s, after 1", "end of 1, 9s to 30s, after 3",
		},
	} {
		var got []string
		notices := Notices(s, comesBack)
		for _, n := range notices {
			kind := map[NoticeKind]string{Running: "list", Started: "start", Ended: "end"}[n.Kind]
			got = append(got, fmt.Sprintf("%s of %d, %v to %v, after %d", kind, len(n.Jobs), n.Due, n.Until, slices.Index(notices, n.After)))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestFaultsHitWhomTheirTargetsNameWhenTheyFire(t *testing.T) {
	s := parse(t, `events:
  - {at: 1s, do: kill, target: n0006}
  - {at: 2s, do: degrade, target: n0006, loss: 0.5, for: 1s}
  - {at: 3s, do: pause, target: "root:follower", for: 9s}
  - {at: 4s, do: cut, target: "root:follower", from: "root:follower", for: 1s}
  - {at: 5s, do: cut, target: ["manager:e001", "root:all"], for: 1s}
  - {at: 6s, do: kill, target: "manager:e002"}
`)
	targets := NewTargets(&s.Machine)
	targets.SawLeader(scenario.Top, 1)
	targets.SawManager(scenario.Top, "e001", 2)
	targets.SawManager(scenario.Top, "e001", 0)
	for i, want := range []string{
		"[n[0005-0008]] []", "[n0006] []", "[root:2] []", "[root:3] [root:4]",
		"[root:1 root:2 root:3 root:4 root:5 manager:2] [manager:1 n[0001-0128]]", "its target has never been seen",
	} {
		f, err := targets.Aim(&s.Events[i])
		line := targets.Line(f)
		got := fmt.Sprint(line.Target, line.From)
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("event %d: got %s, want %s", i+1, got, want)
		}
	}
}
