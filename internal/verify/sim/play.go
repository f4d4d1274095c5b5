package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

const joinLimit = 30 * time.Second

// Counts is how often each kind of message was sent, and of write made, after time zero.
type Counts map[string]int

// playback carries out a scenario, and keeps the record that a lab would.
type playback struct {
	*world   // of the top cluster
	clusters []*playedCluster
	allNodes []*node
	scenario *scenario.Scenario
	targets  *player.Targets
	record   *record.Record
	metering *metering  // nil without a meter
	zero     clock.Time // 0 until every node has joined

	messages [256]*int // the counts in names, by kind of message: a lookup by name is too slow for each one
	names    map[string]*int
}

// playedCluster is the only cluster of a playback, or its site, or one of its halls.
type playedCluster struct {
	*world
	*playback
	number      int
	own         *scenario.Scenario
	nodesBefore int
}

// Play runs a scenario on a fast network and disks, with no limit on CPU. The seed
// decides only the sensors' phases, the latencies and the random faults' details.
func Play(s *scenario.Scenario, seed uint64, trace io.Writer) (*record.Record, Counts, error) {
	return newPlayback(s, seed, trace).play()
}

// layoutOf takes the scenario of one cluster.
func layoutOf(s *scenario.Scenario) layout {
	m := &s.Machine
	if m.Nodes == 0 {
		return siteLayout(m.Roots, m.Cap, s.Feed())
	}
	l := layout{roots: m.Roots, managers: m.Managers, nodesPerProcess: m.NodesPerProcess, ownAddresses: m.OwnAddresses}
	for node := range m.Nodes {
		l.nodes = append(l.nodes, m.NodeName(node+1))
		l.sheets = append(l.sheets, m.Sheet(node+1))
	}
	l.genesis = state.Genesis{
		Epoch: 1, Cap: m.Cap, Nodes: m.AllNodes(), EnclavesBefore: m.EnclavesBefore(),
		Limits: state.Limits{Min: m.Min, Max: m.Max, EnclaveSize: m.EnclaveSize, FollowJobs: m.FollowJobs},
		Feed:   s.Feed(), Device: m.Device, Hold: m.Hold(),
	}
	for _, t := range m.Types {
		l.genesis.Types = append(l.genesis.Types, state.NodeType{Nodes: m.Hostlist(t.Nodes), Sheet: t.Sheet})
	}
	for _, c := range m.Circuits {
		l.genesis.Circuits = append(l.genesis.Circuits, state.ListedCircuit{Name: c.Name, Nodes: m.Hostlist(c.Nodes), Limit: c.Limit})
	}
	return l
}

func newPlayback(s *scenario.Scenario, seed uint64, trace io.Writer) *playback {
	m, all := &s.Machine, newUniverse(seed)
	p := &playback{scenario: s, targets: player.NewTargets(m), record: record.New(s), names: map[string]*int{}}
	for i := range m.Clusters() {
		c, prefix := &playedCluster{playback: p, number: i, own: s.Cluster(i), nodesBefore: len(p.allNodes)}, ""
		if i != scenario.Top {
			prefix = m.Halls[i-1].Name + "/"
		}
		c.world = all.newCluster(prefix, func(*world) layout { return layoutOf(c.own) })
		for _, server := range append(processesOf(c.roots), processesOf(c.managers)...) {
			if server.costs = rootCosts; server.role == wire.RoleManager {
				server.costs = managerCosts
			}
		}
		c.observers, p.clusters, p.allNodes = []observer{c}, append(p.clusters, c), append(p.allNodes, c.nodes...)
	}
	p.world, all.trace = p.clusters[scenario.Top].world, trace
	if m.SiteRoundTrip > 0 {
		p.impose(&rule{match: p.across, delay: m.SiteRoundTrip / 2})
	}
	for i, trace := range s.Traces(1, m.Nodes) {
		p.allNodes[i].device.SetDemand(0, model.Steady(trace.Idle()))
	}
	if m.Meter != nil {
		p.metering = p.newMetering()
	}
	return p
}

// assemble starts the clusters, and reports whether every node has joined. A hall's nodes start once it is under the site.
func (p *playback) assemble() bool {
	p.startAll()
	for i, h := range p.scenario.Machine.Halls {
		for _, r := range p.clusters[i+1].roots {
			r.start()
		}
		if !p.admit(p.clusters[i+1].world, h.Name, h.Base) {
			return false
		}
	}
	for _, c := range p.clusters {
		c.startAll()
	}
	return p.await(joinLimit, func() bool {
		return !slices.ContainsFunc(p.clusters, func(c *playedCluster) bool { return !c.serving() })
	}) && (p.metering == nil || p.metering.warmUp())
}

func (p *playback) play() (*record.Record, Counts, error) {
	defer p.close()
	if !p.assemble() && p.failure == nil {
		return nil, nil, errors.New("the nodes did not all join")
	}
	p.begin()
	p.run(p.scenario.Duration)
	if p.failure != nil {
		return nil, nil, p.failure
	}
	p.record.Run = record.Run{ZeroUS: p.zero.Microseconds(), EndUS: p.now.Microseconds()}
	counts := Counts{"datagram to or from an agent": p.agentDatagrams}
	for name, count := range p.names {
		counts[name] = *count
	}
	return p.record, counts, nil
}

// begin makes this instant time zero.
func (p *playback) begin() {
	p.zero, p.agentDatagrams = p.now, 0
	for _, count := range p.names {
		*count = 0
	}
	p.startJobs()
	for _, c := range p.clusters {
		for _, r := range c.roots {
			r.oldDisk = r.disk
		}
		c.scheduleNotices()
	}
	for _, e := range p.scenario.Events {
		p.after(e.At, func() {
			switch {
			case e.Do.IsRequest():
				p.request(&e)
			case e.Do == scenario.MeterFault || e.HitsReader():
				p.metering.fault(&e)
			default:
				p.fault(&e)
			}
		})
	}
}

func (p *playback) counter(name string) *int {
	if p.names[name] == nil {
		p.names[name] = new(int)
	}
	return p.names[name]
}

func (p *playback) sent(_, _ *process, m wire.Message) {
	kind := m.Route().Kind
	if p.messages[kind] == nil {
		p.messages[kind] = p.counter(kindName(m))
	}
	*p.messages[kind]++
}

func (p *playback) received(_, _ *process, _ wire.Message)  {}
func (p *playback) handled(*process, wire.Message)          {}
func (p *playback) extending(*node, uint64, device.Setting) {}

func (p *playedCluster) landed(n *node) {
	s, settings := &n.setting, p.record.Settings
	rows := &settings.Rows[p.nodesBefore+n.number]
	if last := len(*rows) - 1; last >= 0 && (*rows)[last].At(p.now.Microseconds()) == s.Cap {
		*p.counter("write that only renews")++
	} else {
		*p.counter("write that changes the setting")++
	}
	if len(*rows) == cap(*rows) {
		*rows = slices.Grow(*rows, len(*rows)) // append would grow long lists by less, and copy them more often
	}
	*rows = append(*rows, record.Row{
		TimeUS: p.now.Microseconds(), UntilUS: n.device.Expires().Microseconds(),
		Cap: int32(s.Cap), Floor: int32(s.Floor), Enclave: settings.EnclaveIndex(s.Enclave), Manager: s.Manager,
	})
}

func (p *playedCluster) committed(c state.Command, _ state.Result) {
	if c.Request != nil {
		*p.counter("log entry of a request")++
	} else {
		*p.counter("log entry of the leader's")++
	}
	s := p.log.state
	line := record.Ledger{TimeUS: p.now.Microseconds(), Revision: s.Revision, Cap: s.Cap, Floors: s.Floors(), Held: map[string]power.Watts{}}
	if line.Limits = player.LimitsSet(s); p.metering != nil && p.number == scenario.Top {
		line.Ceiling = new(s.Ceiling())
	}
	for _, e := range s.Enclaves {
		line.Held[e.Name] = e.Held
	}
	ledger := p.record.LedgerOf(p.number)
	*ledger = append(*ledger, line)
}
