package presence

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// ProbeRounds is how many probes a machine must leave unanswered to be silent.
	// More would be surer on a lossy link, and every `node off` waits for them all.
	ProbeRounds = 12
	// ProbeGap is the least time between two of them.
	ProbeGap = 80 * time.Millisecond
	// ProbesPerSweep keeps a request for a whole machine from holding up renewals.
	ProbesPerSweep = 400
	sweep          = 20 * time.Millisecond
	// ProbingLife keeps a request's progress for its retry, which a large one needs.
	ProbingLife = 2 * time.Second
)

// probes asks the machines that are said to be off whether they run. An agent with no grants
// announces itself only every few seconds, so one lost datagram would otherwise make it look
// silent, and the floor that it draws would be leased to others until its next.
//
// All times are on the hearing's listening clock, so its own pause is not a wait for answers.
type probes struct {
	byRequest map[probingKey]*Probing
	allowance int // probes that may be sent until refillAt
	refillAt  clock.Time
}

type probingKey struct {
	nodes string
	spare bool
}

// Probing is the progress of one request and its retries.
type Probing struct {
	machines  []wire.Target
	Enclaves  map[string]bool // of the request's nodes, at its latest try
	Began     clock.Time      // when the request was first tried
	sent      int
	nextRound clock.Time
	wanted    clock.Time // when a request last waited for it
	decided   bool       // so a request that arrives later must probe anew
}

// ProbingOf returns the probing for a request, which it begins if there is none.
func (h *Listener) ProbingOf(r *state.Request, names []string) *Probing {
	ps, key := &h.probes, probingKey{r.Nodes, r.Spare}
	if ps.byRequest == nil {
		ps.byRequest = map[probingKey]*Probing{}
	}
	if p := ps.byRequest[key]; p == nil || p.decided {
		ps.byRequest[key] = newProbing(h.state, names, r.Spare)
		ps.byRequest[key].Began = h.Time
	}
	ps.byRequest[key].wanted = h.Time
	return ps.byRequest[key]
}

func newProbing(s *state.State, names []string, spare bool) *Probing {
	p := &Probing{}
	add := func(name string, addr netip.AddrPort, foundIn uint64) {
		if addr.IsValid() && s.MayCall(foundIn) {
			p.machines = append(p.machines, wire.Target{Node: name, Addr: addr, Serial: s.KeySerial(name)})
		}
	}
	for _, name := range names {
		for _, stray := range s.StraysOf(name) {
			add(name, stray.Addr, stray.FoundIn)
		}
		if n := s.Node(name); n != nil && (!spare || s.HoldsUpSuccessor(n)) {
			add(name, n.Addr, n.FoundIn)
		}
	}
	return p
}

// probe sends a probe directly and, on the leader, through managers too.
func (h *Listener) probe(to netip.AddrPort, p wire.Probe) {
	h.out.Send(to, &p)
	if h.office != nil {
		h.leader.Relay(to, p)
	}
}

// Ask sends the probes that are due, as far as the allowance goes.
func (h *Listener) Ask(p *Probing) {
	ps, now := &h.probes, h.Time
	if now >= ps.refillAt {
		ps.allowance, ps.refillAt = ProbesPerSweep, now.Add(sweep)
	}
	p.wanted = now
	for ; len(p.machines) > 0 && ps.allowance > 0; ps.allowance-- {
		next := p.sent % len(p.machines)
		if next == 0 {
			if now < p.nextRound {
				return
			}
			p.nextRound = now.Add(ProbeGap)
		}
		machine := p.machines[next]
		h.probe(machine.Addr, wire.Probe{Node: machine.Node, Serial: machine.Serial})
		p.sent++
	}
}

// AllProbed reports whether ProbeRounds rounds are over, which they are once the next has begun.
func (p *Probing) AllProbed() bool {
	return len(p.machines) == 0 || p.sent > ProbeRounds*len(p.machines)
}

// Begun reports whether any probe has been sent.
func (p *Probing) Begun() bool { return p.sent > 0 }

// Decide ends the probing. Its machines may be powered up just after, so a later request probes anew.
func (p *Probing) Decide() { p.decided = true }

// IsProbing reports whether any nodes have lately been said to be off.
func (h *Listener) IsProbing() bool { return len(h.probes.byRequest) > 0 }

// SwitchOn takes in that nodes are being switched on. Their silence so far says nothing of a later request.
func (h *Listener) SwitchOn(nodes map[string]bool) {
	for _, p := range h.probes.byRequest {
		p.decided = p.decided || slices.ContainsFunc(p.machines, func(m wire.Target) bool { return nodes[m.Node] })
	}
}

// DropUnwantedProbings forgets those that no request has lately waited for.
func (h *Listener) DropUnwantedProbings() {
	maps.DeleteFunc(h.probes.byRequest, func(_ probingKey, p *Probing) bool { return h.Since(p.wanted) > ProbingLife })
}

// IsProbingIn reports whether nodes of an enclave have lately been said to be off.
func (h *Listener) IsProbingIn(enclave string) bool {
	for _, p := range h.probes.byRequest {
		if p.Enclaves[enclave] {
			return true
		}
	}
	return false
}
