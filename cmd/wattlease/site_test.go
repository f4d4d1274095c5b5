package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/config/cluster"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/verify/lab/layout"
)

// site is a cluster of three roots whose programs a test starts as an admin would.
type site struct {
	t          *testing.T
	dir, disks string
	addrs      []string
}

func newSite(t *testing.T, nodes, limit string, flags ...string) *site {
	ports := layout.Layout{Roots: 3}
	t.Cleanup(must(ports.ClaimLoopback()))
	s := &site{t: t, dir: filepath.Join(t.TempDir(), "cluster"), disks: t.TempDir(), addrs: ports.RootAddrs(0)}
	start(t, append(words("init", s.dir, "--nodes", nodes, "--cap", limit, "--roots", strings.Join(s.addrs, ",")), flags...)...).finish(0)
	return s
}

func (s *site) start(args ...string) *program {
	return start(s.t, append(args, "--cluster", s.dir)...)
}

func (s *site) client() *client.Client {
	return must((&cli.Connection{Cluster: s.dir, Timeout: poll.Patience}).Client())
}

// startRoot starts the root at an index of addrs.
func (s *site) startRoot(i int, flags ...string) *program {
	id := fmt.Sprint(i + 1)
	return s.start(append([]string{"root", "--id", id, "--data", filepath.Join(s.disks, id)}, flags...)...)
}

// createRoots returns once all have joined. If one stalls as the cluster is created, it has an older format until then.
func (s *site) createRoots(options ...string) []*program {
	return s.createWithoutCap(append(options, "--cap", must(cluster.Load(s.dir)).Cap.String())...)
}

func (s *site) createWithoutCap(options ...string) (roots []*program) {
	for i := range s.addrs {
		roots = append(roots, s.startRoot(i, append(options, "--create")...))
	}
	s.leader()
	return roots
}

func (s *site) status() (status api.Status) {
	must(0, json.Unmarshal([]byte(s.start("status", "--json").await(`(?m)^\{.*\}\n`)[0]), &status))
	return status
}

// leader returns the leader's index, once the other roots have caught up.
func (s *site) leader() (leader int) {
	eventually(s.t, "all roots have caught up", func() bool {
		roots := s.status().Roots
		leader = slices.IndexFunc(roots, func(r api.Root) bool { return r.State == api.RootLeader })
		return leader >= 0 && len(slices.DeleteFunc(roots, func(r api.Root) bool { return r.State != api.RootFollower })) == 2
	})
	return leader
}

func showDevice(t *testing.T, devices, node string) hardware.State {
	var states []hardware.State
	must(0, json.Unmarshal([]byte(start(t, "device", "show", node, "--devices", devices, "--json").finish(0)), &states))
	return states[0]
}
