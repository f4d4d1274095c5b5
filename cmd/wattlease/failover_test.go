package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/api"
	"wattlease/internal/lab/layout"
)

// TestSavedCapSurvivesItsLeader uses no lab: the roots are started as an admin would.
func TestSavedCapSurvivesItsLeader(t *testing.T) {
	t.Parallel()
	ports := layout.Layout{Roots: 3}
	t.Cleanup(must(ports.ClaimLoopback()))
	var addrs []string
	for _, addr := range ports.RootAddrs() {
		addrs = append(addrs, addr.String())
	}
	dir, disks := filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	start(t, "init", dir, "--nodes", "n[01-64]", "--cap", "160kW", "--roots", strings.Join(addrs, ",")).finish(0)
	startRoot := func(id int, flags ...string) *program {
		return start(t, append([]string{"root", "--cluster", dir, "--id", fmt.Sprint(id), "--data", filepath.Join(disks, fmt.Sprint(id))}, flags...)...)
	}
	status := func() (s api.Status) {
		if err := json.Unmarshal([]byte(start(t, "status", "--cluster", dir, "--json").await(`(?m)^\{.*\}\n`)[0]), &s); err != nil {
			t.Fatal(err)
		}
		return s
	}
	roots := map[int]*program{1: startRoot(1, "--create"), 2: startRoot(2, "--create"), 3: startRoot(3, "--create")}
	for _, kilowatts := range []int64{150, 140, 155} {
		var leader int
		eventually(t, "all roots have caught up", func() bool {
			all := status().Roots
			leader = 1 + slices.IndexFunc(all, func(r api.Root) bool { return r.State == api.RootLeader })
			return leader > 0 && len(slices.DeleteFunc(all, func(r api.Root) bool { return r.State != api.RootFollower })) == 2
		})
		start(t, "cap", "set", fmt.Sprint(kilowatts, "kW"), "--no-wait", "--cluster", dir).await("saved")
		roots[leader].signal(os.Kill)
		roots[leader].finish(-1)
		if got := status().CapW; got != 1000*kilowatts {
			t.Fatalf("%d kW was saved, and the next leader has %d W", kilowatts, got)
		}
		roots[leader] = startRoot(leader)
	}
}
