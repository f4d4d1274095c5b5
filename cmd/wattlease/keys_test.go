package main

import (
	"os"
	"regexp"
	"syscall"
	"testing"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
)

func TestANodesKeyIsRevokedAndReplacedWhileTheOthersRun(t *testing.T) {
	const node = "n81"
	s := startRunningSite(t)
	atFloor := func() bool { return showDevice(t, s.fewDevices, node).Setting == 1200 }
	answering := func(nodes int) func(api.Status) bool {
		return func(status api.Status) bool { return status.Answering == nodes && status.FloorsW == 96*1200 }
	}
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.run(0, words("status"), `version +\S+ on .* and 96 nodes`)

	s.run(0, words("node", "revoke-key", node), "enforced")
	if !atFloor() {
		t.Error("the revocation is enforced, and the node still has a lease")
	}
	s.awaitWarning("key_revoked", node)
	s.run(0, words("why", node), "its key was revoked")
	s.run(0, words("node", "list", node), "its key is revoked")
	s.run(1, words("slurm", "off", node), "silence does not show that a node is down")

	s.killRoots(s.leader())
	s.manager.signal(syscall.SIGKILL)
	s.manager = s.start("manager", "--id", "2", "--listen", "127.0.0.1:0")
	s.awaitStatus("a new leader's new manager hears all but that node", func(status api.Status) bool {
		return len(status.Managers) == 1 && status.Managers[0].ID == 2 && answering(95)(status)
	})
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
	if !atFloor() {
		t.Error("a new manager serves the revoked key")
	}

	s.run(2, words("node", "rotate-key", "n[81-82]"), "one node's name")
	key := regexp.MustCompile(`(?m)^[0-9a-f]{64}-\d+$`).FindString(s.run(0, words("node", "rotate-key", node)))
	s.awaitWarning("key_unused", node)
	must(0, os.WriteFile(must(cluster.Load(s.dir)).NodeKeyFile(node), []byte(key+"\n"), 0o600))
	s.few.signal(syscall.SIGTERM)
	s.few.finish(0)
	s.few = s.startAgents(fewNodes, s.fewDevices)
	s.awaitStatus("every node answers", answering(96))
	eventually(t, "the new key has a lease", func() bool { return !atFloor() })
	s.run(0, words("history"), "revoke the key of n81", "replace the key of n81")
}

func TestARevokedKeyStaysRevokedAfterARestore(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("node", "revoke-key", fewNodes))
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.restore(s.backUp(), "--cap", siteCap.String())
	s.confirm()
	s.awaitStatus("the recovery is over", func(status api.Status) bool { return status.Answering == 80 && !status.Recovering && status.HeldW > 0 })
	s.awaitWarning("key_revoked", fewNodes)
	if sum := sumOfSettings(s.fewDevices); sum != 16*1200 {
		t.Errorf("the revoked nodes are set to %v", sum)
	}
}
