package scenario

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func TestLargeMistakesAreRefusedInLittleMemory(t *testing.T) {
	const start = "duration: 1s\nmachine: {nodes: 9600, cap: 24MW}\n"
	merges := "x0: &x0 {a: b}\n"
	for i := range 50 {
		merges += fmt.Sprintf("x%d: &x%[1]d {<<: [*x%d, *x%[2]d]}\n", i+1, i)
	}
	for _, c := range []struct{ file, cause string }{
		{start + "jobs: [" + strings.Repeat("1,", 3_000_000) + "1]", "at most 2000000 entries"},
		{start + "jobs:\n" + strings.Repeat("-\n", 3_000_000), "at most 2000000 entries"},
		{strings.Repeat("---\n", 1_000_000), "second document"},
		{start + strings.Repeat("\n", 10_000_000) + "jobs: [", "not valid YAML"},
		{start + "jobs: {" + strings.Repeat("a,", 1000) + "}", "1000 keys"},
		{start + merges, "aliases written out"},
		{start + "jobs: [{id: &a " + strings.Repeat("x", 1<<20) + "}" + strings.Repeat(", {id: *a}", 40) + "]", "aliases written out"},
		{start + "jobs: &a [*a]", "alias of itself"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse([]byte(c.file))
		runtime.ReadMemStats(&after)
		if err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("got %v, want an error about %s", err, c.cause)
		}
		if used := after.TotalAlloc - before.TotalAlloc; used > 100<<20 {
			t.Errorf("%s: the refusal took %d MiB", c.cause, used>>20)
		}
	}
}

func TestRepeatedNodesCountTowardTheLimit(t *testing.T) {
	file := "duration: 1s\nmachine: {nodes: 1000, cap: 2MW}\nevents: [&a {at: 0s, do: pause, target: '" +
		strings.Repeat("n[0001-1000],", 1000) + "'}" + strings.Repeat(", *a", 30) + "]"
	if _, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), "nodes and steps in all") {
		t.Errorf("got %v", err)
	}
}
