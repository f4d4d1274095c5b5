package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
	"wattlease/internal/verify/lab/layout"
)

// startHall starts a cluster of 64 nodes that each want 3 kW, and has it join a site.
func startHall(t *testing.T, top *site, name string) (hall *site, roots []*program) {
	nodes := name + "[01-64]"
	hall = newSite(t, nodes, "190kW")
	roots = hall.createRoots()
	hall.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	hall.start("node", "--name", nodes, "--listen", "127.0.0.1:0", "--demand", "3kW", "--devices", t.TempDir())
	top.start("hall", "add", name, "100kW").finish(0)
	ticket := filepath.Join(t.TempDir(), "ticket")
	must(0, os.WriteFile(ticket, []byte(top.start("hall", "ticket", name).finish(0)), 0o600))
	hall.start("site", "join", ticket).finish(0)
	return hall, roots
}

func (s *site) says(code int, want string, args ...string) {
	s.t.Helper()
	if output := s.start(args...).finish(code); !strings.Contains(output, want) {
		s.t.Errorf("%v has no %q in:\n%s", args, want, output)
	}
}

// newTopSite has only roots, and lends its cap to halls.
func newTopSite(t *testing.T, limit string, addrs []string) *site {
	top := &site{t: t, dir: filepath.Join(t.TempDir(), "site"), disks: t.TempDir(), addrs: addrs}
	start(t, "site", "init", top.dir, "--cap", limit, "--roots", strings.Join(top.addrs, ",")).finish(0)
	return top
}

func TestRunningClustersJoinASiteShareItsCapAndLeave(t *testing.T) {
	ports := layout.Layout{Roots: 3}
	t.Cleanup(must(ports.ClaimLoopback()))
	top := newTopSite(t, "300kW", ports.RootAddrs(0))
	top.createRoots()
	east, _ := startHall(t, top, "east")
	west, _ := startHall(t, top, "west")
	reach := func(eastKW, westKW int64) {
		t.Helper()
		near := func(h api.Hall, kW int64) bool { return h.Answering == 64 && (h.SettingW/1000-kW)/3 == 0 }
		eventually(t, "the halls have their shares", func() bool {
			halls := top.status().Halls
			return len(halls) == 2 && near(halls[0], eastKW) && near(halls[1], westKW)
		})
	}
	reach(150, 150)
	top.says(1, "does not fit the halls' bases", "cap", "set", "199kW")
	top.says(2, "a site has only roots", "manager", "--id", "1", "--listen", "127.0.0.1:0")
	top.says(2, "this is a site", "job", "list", "--since", "1h")
	top.says(1, "has not left", "hall", "remove", "east")
	east.says(1, "this hall's base of 100kW", "floor", "set", "east[01-64]", "2kW")
	eventually(t, "why names the site", func() bool { return strings.Contains(east.start("why", "east01").finish(0), "limited by the site") })

	// One controller tells both halls of a job, and only one of them has its nodes.
	controller := t.TempDir()
	must(0, os.Mkdir(filepath.Join(controller, "halls"), 0o700))
	must(0, os.Symlink(east.dir, filepath.Join(controller, "halls", "east")))
	must(0, os.Symlink(west.dir, filepath.Join(controller, "halls", "west")))
	t.Setenv("SLURM_SCRIPT_CONTEXT", "prolog_slurmctld")
	t.Setenv("SLURM_JOB_ID", "7")
	t.Setenv("SLURM_JOB_NODELIST", "west[01-64]")
	start(t, "slurm", "hook", "--cluster", controller).finish(0)
	west.start("job", "priority", "7", "high").finish(0)
	reach(110, 190)
	top.start("hall", "base", "east", "130kW").finish(0)
	reach(130, 170)

	east.start("site", "leave").finish(0)
	east.says(0, "130kW", "cap")
	top.start("hall", "remove", "east").finish(0)
	top.says(0, "set the base of east to 130kW", "history")

	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(top.dir, "admin.token")))))
	tab := browsertest.Open(t, top.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+token)
	tab.See(`#halls [data-key="west"]`, "borrowing")
	tab.See("#freshness", "Live")
	if tab.Shown("#map") {
		t.Error("the site's page has a map of nodes")
	}
}

func TestDemoOfHalls(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	output := start(t, "demo", "--halls", "2", "--for", "3s").finish(0)
	for _, want := range []string{"cut h02/root:1", "kill h01/root:", "kill site:1 site:2 site:3", "misplaced"} {
		if !strings.Contains(output, want) {
			t.Errorf("no %q in:\n%s", want, output)
		}
	}
}
