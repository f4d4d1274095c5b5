package lab

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/process"
	"wattlease/internal/verify/player"
)

const usageFile = "usage.json"

// usage is what this machine's processes cost from time zero to the end.
type usage struct {
	Seconds float64          `json:"seconds"`
	Roles   map[string]*cost `json:"roles"`
	Notices map[string]int64 `json:"notice_us,omitempty"`        // from a job's start or end until that is saved
	Singles map[string]int64 `json:"single_notice_us,omitempty"` // the same, without the jobs of the first list

	NodeDatagrams float64 `json:"node_datagrams_per_s"` // to and from agents, for each of their nodes

	// The roots' messages, sent and received, in each second from time zero.
	RootDatagrams []uint64 `json:"root_datagrams"`
	RaftMessages  []uint64 `json:"raft_messages"`
}

// cost sums a role's processes.
type cost struct {
	Processes    int     `json:"processes"`
	Cores        float64 `json:"cores"`
	BusiestCores float64 `json:"busiest_cores"`
	PeakRSS      uint64  `json:"peak_rss_bytes"` // of the largest, its start included
}

func (c *cost) add(cpu, over time.Duration, peakRSS uint64) {
	cores := cpu.Seconds() / over.Seconds()
	c.Processes++
	c.Cores, c.BusiestCores, c.PeakRSS = c.Cores+cores, max(c.BusiestCores, cores), max(c.PeakRSS, peakRSS)
}

// meter gathers a usage.
type meter struct {
	*run
	since          clock.Time
	before         map[layout.Endpoint]time.Duration
	own            time.Duration
	agentDatagrams uint64 // before

	mu               sync.Mutex
	usage            usage
	roots            map[layout.Endpoint]time.Duration // CPU at the last sample
	leading          process.Usage                     // of each root while it led
	datagrams, peers uint64                            // at the last sample
	notices, singles []time.Duration
}

// newMeter takes the first readings. They would delay the first notices, so they
// are taken just before time zero.
func (r *run) newMeter() *meter {
	m := &meter{run: r, since: fault.True.Now(), own: process.Measure(os.Getpid()).CPU,
		before: map[layout.Endpoint]time.Duration{}, roots: map[layout.Endpoint]time.Duration{}}
	for e, p := range r.processes {
		m.before[e] = p.Usage().CPU
		m.roots[e] = m.before[e]
	}
	m.datagrams, m.peers = m.messages()
	m.agentDatagrams = r.board.AgentDatagrams()
	return m
}

func (m *meter) cues() (cues []cue) {
	for at := time.Duration(0); at <= m.Scenario.Duration; at += time.Second {
		cues = append(cues, cue{at: at, do: func(context.Context) { m.sample(at > 0) }})
	}
	return cues
}

func (m *meter) messages() (datagrams, peers uint64) {
	for n := 1; n <= m.layout.Roots; n++ {
		datagrams, peers = datagrams+m.board.Traffic(n).Datagrams.Load(), peers+m.board.Traffic(n).Peer.Load()
	}
	return datagrams, peers
}

// sample closes a second, and charges it to whichever root was last seen leading.
func (m *meter) sample(whole bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	datagrams, peers := m.messages()
	if whole {
		m.usage.RootDatagrams = append(m.usage.RootDatagrams, datagrams-m.datagrams)
		m.usage.RaftMessages = append(m.usage.RaftMessages, peers-m.peers)
	}
	m.datagrams, m.peers = datagrams, peers
	leader := m.layout.Endpoint(layout.Root, m.targets.Leader())
	for e := range layout.Endpoint(m.layout.Roots) {
		if p := m.processes[e]; p != nil {
			now := p.Usage()
			if e == leader {
				m.leading = process.Usage{CPU: m.leading.CPU + now.CPU - m.roots[e], PeakRSS: max(m.leading.PeakRSS, now.PeakRSS)}
			}
			m.roots[e] = now.CPU
		}
	}
}

func (m *meter) noticeSaved(kind player.NoticeKind, after time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.notices = append(m.notices, after)
	if kind != player.Running {
		m.singles = append(m.singles, after)
	}
}

// percentiles returns nil for no waits.
func percentiles(waits []time.Duration) map[string]int64 {
	n := len(waits)
	if n == 0 {
		return nil
	}
	slices.Sort(waits)
	rank := func(percent int) int64 { return audit.Percentile(waits, percent).Microseconds() }
	return map[string]int64{"n": int64(n), "p50": rank(50), "p99": rank(99), "max": rank(100)}
}

// report writes the usage into the record, and prints its gist.
func (m *meter) report() error {
	m.sample(false)
	over := fault.True.Now().Sub(m.since)
	roles := map[string]*cost{"root": {}, "root_leader": {}, "manager": {}, "node": {}, "lab": {}}
	nodes := 0
	for e, p := range m.processes {
		role, _ := m.layout.Role(e)
		if first, last := m.layout.Process(e); role == layout.Node {
			nodes += int(last-first) + 1
		}
		now := p.Usage()
		roles[string(role)].add(now.CPU-m.before[e], over, now.PeakRSS)
	}
	roles["root_leader"].add(m.leading.CPU, over, m.leading.PeakRSS)
	own := process.Measure(os.Getpid())
	roles["lab"].add(own.CPU-m.own, over, own.PeakRSS)
	m.printf("cores used: roots %.2f (the leader %.2f), managers %.2f, nodes %.2f",
		roles["root"].Cores, roles["root_leader"].Cores, roles["manager"].Cores, roles["node"].Cores)
	m.usage.NodeDatagrams = float64(m.board.AgentDatagrams()-m.agentDatagrams) / over.Seconds() / float64(max(nodes, 1))
	m.printf("datagrams to and from a node each second: %.1f", m.usage.NodeDatagrams)
	m.usage.Seconds, m.usage.Roles = over.Seconds(), roles
	m.usage.Notices, m.usage.Singles = percentiles(m.notices), percentiles(m.singles)
	data, err := json.Marshal(m.usage)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(m.record, usageFile), append(data, '\n'), 0o600)
}
