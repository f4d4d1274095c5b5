package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func finishAll(programs []*program) {
	for _, p := range programs {
		p.finish(0)
	}
}

func TestCreatingAndRestoringCanExit(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-96]", "200kW")
	s.startRoot(0, "--exit").finish(2)
	finishAll([]*program{s.startRoot(0, "--create", "--exit"), s.startRoot(1, "--create", "--exit"), s.startRoot(2, "--create", "--exit")})
	if out := s.startRoot(0, "--create", "--exit").finish(2); !strings.Contains(out, "created before") {
		t.Errorf("a second creation said: %s", out)
	}
	s.startRoot(0)
	s.startRoot(1)
	s.startRoot(2)
	s.run(0, []string{"floor", "set", "n01", "1.3kW", "--no-wait"})
	file := filepath.Join(t.TempDir(), "backup")
	s.run(0, []string{"backup", file})

	fresh := newSite(t, "n[01-96]", "200kW")
	var restores []*program
	for i := range fresh.addrs {
		id := fmt.Sprint(i + 1)
		restores = append(restores, fresh.start("restore", file, "--live", "--new-tokens", "--cap", "150kW", "--exit", "--id", id, "--data", filepath.Join(fresh.disks, id)))
	}
	finishAll(restores)
	fresh.startRoot(0)
	fresh.startRoot(1)
	fresh.startRoot(2)
	fresh.run(0, []string{"floor", "list"}, `1\.3 ?kW.*n01`)
	if got := fresh.status().CapW; got != 150_000 {
		t.Errorf("the restored cap is %d W", got)
	}
}

func TestStatusShowsVersionsAndManagers(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-96]", "200kW")
	s.createRoots()
	s.start("manager", "--id", "7", "--listen", "127.0.0.1:0")
	shown := regexp.MustCompile(`(?s)managers +1: 7 at 127\.\S+ with.*version +development\S* on manager7,root\[1-3\]`)
	eventually(t, "one status shows the manager and every version", func() bool { return shown.MatchString(s.run(0, words("status"))) })
}

func TestTokensExpire(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-96]", "200kW")
	s.createRoots()
	s.leader()
	create := func(name, expires string) (flag string) {
		token := ask[struct{ Token string }](s, "token", "create", name, "--role", "admin", "--expires", expires).Token
		file := filepath.Join(t.TempDir(), name)
		must(0, os.WriteFile(file, []byte(token), 0o600))
		return "--token-file=" + file
	}
	lasting, brief := create("ana", "90d"), create("bo", "20s")
	s.run(0, []string{"token", "whoami", lasting}, `ana +admin +\S+ \S+ +\d{4}-`)
	s.run(1, []string{"token", "revoke", "admin"}, "last admin token that never expires")
	s.run(2, []string{"token", "create", "late", "--role", "viewer", "--expires", "1970-01-01T00:00Z"}, "expired already")
	s.run(2, []string{"token", "create", "unset", "--role", "viewer", "--expires", ""}, "not understood")

	// Changes come first, as they are let in on an old copy of the accounts.
	for _, args := range [][]string{{"job", "end", "none"}, {"cap", "set", "190kW", "--dry-run"}, {"status"}} {
		eventually(t, "the token has expired for "+args[0], func() bool {
			return strings.Contains(s.start(append(args, brief)...).await(`expired at|saved at|would set|revision +\d`)[0], "expired at")
		})
	}
	s.run(0, []string{"cap", "set", "190kW", "--dry-run", lasting})
}
