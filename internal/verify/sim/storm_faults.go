package sim

import (
	"fmt"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
)

// fault harms a node, or something that the node depends on.
type fault func(s *storm, n *node)

var faults = []fault{
	(*storm).crash, (*storm).crashManager, (*storm).freeze, (*storm).interruptStep, (*storm).stopClock,
	(*storm).partition, (*storm).isolateNode, (*storm).spoilKind, (*storm).spoilKind, (*storm).degrade,
	(*storm).deposeManager, (*storm).deposeManager, (*storm).deposeLeader, (*storm).restartAgent,
	(*storm).spoilDevice, (*storm).spoilSensor, (*storm).stallDisk, (*storm).loseDisk, (*storm).blackout,
	(*storm).backUpOrRestore, (*storm).loseMostDisks, (*storm).loseCuts, (*storm).echo, (*storm).misleadManagers,
	(*storm).replaceMachine, (*storm).maintain, (*storm).misinform, (*storm).plugIn,
}

// duration draws the length of a fault. It ends just before or just after a manager is suspected,
// a node's lease runs out or an enclave's does, or it outlasts them all.
func (s *storm) duration() time.Duration {
	return s.span(0, 300*time.Millisecond) + s.millis(0, 0, 400, 1500, 2700, 3200, 4600, 5200, 7000, 11000)
}

// managerFor returns the manager that serves a node, or else any.
func (s *storm) managerFor(n *node) *process {
	if saved := s.log.state.Node(n.name); saved != nil {
		if m := s.managerOf(saved.Enclave); m != nil {
			return m.self()
		}
	}
	return pick(s.world, s.managers...).self()
}

// victim draws a process on the node's path to the root, or now and then any.
func (s *storm) victim(n *node) *process {
	return pick(s.world, n.self(), s.managerFor(n), s.managerFor(n), s.leader().self(), s.leader().self(), pick(s.world, s.processes...))
}

// FirstRebootSeed begins a billion seeds in which half the kills of a root are reboots, which leave its disk whole and take its ticket.
const FirstRebootSeed = 160_000_000_000

func isRebootSeed(seed uint64) bool { return seed-FirstRebootSeed < 1_000_000_000 }

// takeDown kills a process for a while. Only a root is sure to come back on the same port.
func (s *storm) takeDown(p *process, d time.Duration) {
	restart := p.down()
	if p.role != wire.RoleRoot && s.chance(0.5) {
		p.changePort()
	}
	if r, isRoot := p.program.(*rootProcess); isRoot && s.rebooting && s.chance(0.5) {
		s.note("the machine of %s reboots", r)
		r.ticket = consensus.Ticket{}
	}
	s.lasting(d, restart)
}

func (s *storm) crash(n *node)        { s.takeDown(s.victim(n), s.duration()) }
func (s *storm) crashManager(n *node) { s.takeDown(s.managerFor(n), s.duration()) }
func (s *storm) restartAgent(n *node) { s.takeDown(n.self(), s.span(0, 100*time.Millisecond)) }
func (s *storm) freeze(n *node)       { s.lasting(s.duration(), s.victim(n).pause()) }

// interruptStep pauses or kills a process between a step's reading of the clock
// and some of its effects.
func (s *storm) interruptStep(n *node) {
	p := s.victim(n)
	p.interrupt(s.rng.IntN(6), func() {
		switch {
		case s.healed:
		case s.chance(0.3):
			s.takeDown(p, s.duration())
		default:
			s.lasting(s.duration(), p.pause())
		}
	})
}

func (s *storm) stopClock(n *node) {
	s.stopClockOf(pick(s.world, s.managerFor(n), s.leader().self()), s.duration())
}

func (s *storm) stopClockOf(p *process, d time.Duration) {
	if drift := p.clock.drift; drift > -1 {
		p.setDrift(-1)
		s.lasting(d, func() { p.setDrift(drift) })
	}
}

// spoil imposes a rule for a while.
func (s *storm) spoil(d time.Duration, r *rule, what string) {
	s.note("for %v, %s (%v)", d, what, r)
	s.lasting(d, s.impose(r))
}

// block loses the matching messages, or holds them all back until the end.
func (s *storm) block(d time.Duration, match matcher, what string) {
	r := &rule{match: match, loss: 1}
	if s.chance(0.3) {
		r = &rule{match: match, hold: true}
	}
	s.spoil(d, r, what)
}

func (s *storm) cut(d time.Duration, a, b []*process) {
	oneWay := s.chance(0.4)
	if oneWay && b != nil && s.chance(0.5) {
		a, b = b, a
	}
	s.block(d, s.between(a, b, oneWay), fmt.Sprintf("%v is cut from %v, one way: %t", a, b, oneWay))
}

func (s *storm) partition(n *node) {
	others := pick(s.world, nil, processesOf(s.roots), processesOf(s.managers), processesOf(s.world.nodes), []*process{s.victim(n)})
	s.cut(s.duration(), []*process{s.victim(n)}, others)
}

func (s *storm) isolateNode(n *node) {
	s.cut(s.duration(), []*process{n.self()}, pick(s.world, nil, []*process{s.managerFor(n)}, []*process{pick(s.world, s.managers...).self()}))
}

// spoilKind blocks one kind of message on the node's path.
func (s *storm) spoilKind(n *node) {
	m := pick[wire.Message](s.world, &wire.Call{}, &wire.Report{}, &wire.Grant{}, &wire.Grant{},
		&wire.Summary{}, &wire.Offer{}, &wire.Offer{}, &wire.Roster{}, &wire.Progress{}, &wire.Welcome{})
	route, end := m.Route(), s.managerFor(n)
	if route.From == wire.RoleNode || route.To == wire.RoleNode {
		end = n.self()
	}
	s.block(s.duration(), either(traffic(end, nil, route.Kind), traffic(nil, end, route.Kind)), fmt.Sprintf("no %s passes at %s", kindName(m), end))
}

func (s *storm) loseCuts(n *node) { s.block(s.duration(), cutsTo(n), "no cut reaches "+n.name) }

func cutsTo(n *node) matcher { return func(_, _ *process, m wire.Message) bool { return isCut(n, m) } }

// echo delivers each message of the node or its manager again, much later.
func (s *storm) echo(n *node) {
	p := pick(s.world, n.self(), s.managerFor(n))
	s.spoil(s.duration(), &rule{match: s.between([]*process{p}, nil, false), duplicate: 1, echo: 3 * time.Second}, p.name+" has an echo")
}

func (s *storm) degrade(n *node) {
	p := s.victim(n)
	s.spoil(s.duration(), s.roughRule(s.between([]*process{p}, nil, false)), p.name+" is degraded")
}

// degradeAll degrades the whole network.
func (s *storm) degradeAll(d time.Duration) {
	s.spoil(d, s.roughRule(func(_, _ *process, _ wire.Message) bool { return true }), "the network is degraded")
}

func (s *storm) roughRule(match matcher) *rule {
	return &rule{
		match: match, loss: pick(s.world, 0, 0.02, 0.1, 0.3), duplicate: pick(s.world, 0, 0.05, 0.3),
		jitter: s.millis(0, 2, 20, 300), echo: s.millis(0, 1000, 7000),
	}
}

// deposeManager has the root replace a manager that lives on and is not told.
func (s *storm) deposeManager(n *node) {
	p, d := s.managerFor(n), s.duration()+400*time.Millisecond
	if s.chance(0.5) {
		s.cut(d, []*process{p}, processesOf(s.roots))
		return
	}
	s.block(d, either(traffic(p, nil, wire.KindHello), traffic(nil, p, wire.KindRevoke)), p.name+" sends no Hello and gets no Revoke")
}

// deposeLeader leaves a leader in office in its own eyes, with a manager to talk to.
func (s *storm) deposeLeader(n *node) {
	leader, d := s.leader().self(), s.duration()
	side := []*process{leader}
	if s.chance(0.5) {
		side = append(side, s.managerFor(n))
	}
	var others []*process
	for _, r := range s.roots {
		if r.self() != leader {
			others = append(others, r.self())
		}
	}
	s.cut(d, side, others)
	if s.chance(0.5) {
		s.stopClockOf(leader, d)
	}
}

func (s *storm) spoilDevice(n *node) {
	often := func() float64 { return pick(s.world, 0, 0, 0.3, 1) }
	n.flaws.fail = often()
	n.flaws.ignore = often() * often()
	n.flaws.late = max(often(), often())
	n.flaws.lateBy = s.duration()
	s.note("the device of %s fails %v, ignores %v and is late with %v of its writes, by %v", n, n.flaws.fail, n.flaws.ignore, n.flaws.late, n.flaws.lateBy)
	s.lasting(s.duration(), func() { n.flaws = flaws{absurd: n.flaws.absurd} })
}

func (s *storm) spoilSensor(n *node) {
	n.flaws.stuck = s.chance(0.2)
	if n.flaws.stuck {
		s.note("the sensor of %s is stuck", n)
		s.lasting(s.duration(), func() { n.flaws.stuck = false })
		return
	}
	n.flaws.absurd = &device.Reading{Draw: pick[power.Watts](s.world, -5000, 0, 1_000_000, 1<<62), Throttled: s.chance(0.5)}
	s.note("the sensor of %s reads %+v", n, *n.flaws.absurd)
	s.lasting(s.duration(), func() { n.flaws.absurd = nil })
}

func (s *storm) stallDisk(*node) {
	s.stall(pick(s.world, s.roots, s.roots, []*rootProcess{s.leader()}, []*rootProcess{s.follower()}), s.duration())
}

func (s *storm) stall(roots []*rootProcess, d time.Duration) {
	for _, r := range roots {
		s.note("for %v, the disk of %s stalls", d, r)
		r.stalls++
		s.lasting(d, func() { r.stalls-- })
	}
}

// loseDisk restarts a root with an old or an empty disk, if that leaves a majority sound.
func (s *storm) loseDisk(*node) {
	lost, victim := 1, pick(s.world, s.leader(), s.follower())
	for _, r := range s.roots {
		r.diskLost = r.diskLost && !r.repaired()
		if r.diskLost && r != victim {
			lost++
		}
	}
	if lost <= s.minority() {
		s.takeDown(victim.self(), pick(s.world, time.Millisecond, s.duration()))
		victim.disk, victim.diskLost = pick(s.world, consensus.Stored{}, victim.oldDisk), true
		s.note("%s is left with a disk of %d entries", victim, victim.diskEnd())
	}
}

// blackout cuts the power of every root or every manager.
func (s *storm) blackout(*node) {
	d := s.duration()
	for _, p := range pick(s.world, processesOf(s.roots), processesOf(s.roots), processesOf(s.managers)) {
		s.takeDown(p, d+s.span(0, 200*time.Millisecond))
		if r, isRoot := p.program.(*rootProcess); isRoot {
			r.ticket = consensus.Ticket{}
		}
	}
}
