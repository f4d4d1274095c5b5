package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
)

// stepsToChangeAllKeys returns the arguments of each command in that section of the manual, in order.
func stepsToChangeAllKeys(names *strings.Replacer) (steps [][]string) {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../../docs/security.md"))), "## Changing all keys")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, command := range regexp.MustCompile("wattlease ([a-z][^`\n]*)").FindAllStringSubmatch(strings.ReplaceAll(section, "sudo -u wattlease ", ""), -1) {
		steps = append(steps, strings.Fields(names.Replace(command[1])))
	}
	return steps
}

// The rack's limit is under the floors that its nodes would have without their type.
func TestChangingAllKeysAsTheManualSays(t *testing.T) {
	t.Parallel()
	const nodes = "n[01-64],late"
	s, work, devices := newSite(t, "n[01-64]", "150kW", "--device", "inband", "--type", "name=cpu nodes=n[01-16] min=300W max=900W"), t.TempDir(), t.TempDir()
	running, oldToken := s.createRoots(), filepath.Join(s.dir, "admin.token")
	s.run(0, words("circuit", "add", "rack", "n[01-16]", "12kW", "--no-wait"))
	s.run(0, words("limit", "add", "night", "130kW", "--no-wait"))
	s.run(0, words("node", "add", "late", "--type", "default", "--no-wait"))
	s.run(0, words("node-key", "late"))
	key := ask[struct{ Key string }](s, "node", "rotate-key", "n20").Key
	must(0, os.WriteFile(filepath.Join(s.dir, "nodes", "n20.key"), []byte(key), 0o600))
	s.run(0, words("node", "revoke-key", "n21", "--no-wait"))
	s.run(0, words("cap", "set", "140kW", "--no-wait"))
	startTheRest := func() []*program {
		return []*program{s.start("manager", "--id", "1", "--listen", "127.0.0.1:0"), s.startAgents(nodes, devices)}
	}
	running = append(running, startTheRest()...)
	s.awaitStatus("all but the revoked node answer", func(status api.Status) bool { return status.Answering == 64 })

	names := strings.NewReplacer("halcyon.backup", filepath.Join(work, "backup"), "halcyon-new", filepath.Join(work, "new"), "confirm", "confirm --yes --wait 1m")
	for _, step := range stepsToChangeAllKeys(names) {
		if step[0] != "restore" {
			s.run(0, step)
			continue
		}
		for _, p := range running {
			p.signal(syscall.SIGKILL)
			p.finish(-1)
		}
		s.dir, s.disks = filepath.Join(work, "new"), t.TempDir()
		var restoring []*program
		for i := range s.addrs {
			id := fmt.Sprint(i + 1)
			args := strings.Fields(strings.Replace(strings.Join(step, " "), "--id 1", "--id "+id, 1))
			restoring = append(restoring, s.start(append(args, "--data", filepath.Join(s.disks, id))...))
		}
		for _, p := range restoring {
			p.finish(0)
		}
		for i := range s.addrs {
			s.startRoot(i)
		}
		startTheRest()
	}

	status := s.awaitStatus("the nodes have their watts back", func(status api.Status) bool {
		// On a busy host a root is rightly called slow for a while. That must pass, like any other warning.
		slow := slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "root_slow" })
		return status.Answering == 64 && status.HeldW > 50_000 && !slow
	})
	for _, w := range status.Warnings {
		if w.Nodes != "n21" && w.Code != "nodes_silent" && w.Code != "change_overdue" {
			t.Errorf("%s: %s", w.Code, w.Text)
		}
	}
	s.awaitWarning("key_revoked", "n21", "is revoked")
	if device := showDevice(t, devices, "n01"); device.Floor != 300 || device.SettleUS != 100_000 || status.FeedW != 150_000 {
		t.Errorf("n01 is %+v, under a feed of %d W", device, status.FeedW)
	}
	s.run(0, words("history"), "set the cap to 140kW", "every earlier token was dropped")
	s.run(6, words("cap", "--token-file", oldToken))
}
