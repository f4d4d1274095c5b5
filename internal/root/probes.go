package root

import (
	"maps"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// A machine is silent once it has answered none of probeRounds probes, at least probeGap apart.
	// More would be surer on a lossy link, and every `node off` waits for them all.
	probeRounds = 12
	probeGap    = 80 * time.Millisecond
	// probesPerSweep keeps a request for a whole machine from holding up renewals.
	probesPerSweep = 400
	// probingLife keeps a request's progress for its retry, which a large one needs.
	probingLife = 2 * time.Second
)

// probes asks the machines that are said to be off whether they run. An agent with no grants
// announces itself only every few seconds, so one lost datagram would otherwise make it look
// silent, and the floor that it draws would be leased to others until its next.
//
// All times are on the hearing's listening clock, so its own pause is not a wait for answers.
type probes struct {
	byRequest map[probingKey]*probing
	allowance int // probes that may be sent until refillAt
	refillAt  clock.Time
}

type probingKey struct {
	nodes string
	spare bool
}

// probing is the progress of one request and its retries.
type probing struct {
	machines  []wire.Target
	enclaves  map[string]bool // of the request's nodes, at its latest try
	sent      int
	nextRound clock.Time
	wanted    clock.Time // when a request last waited for it
	decided   bool       // so a request that arrives later must probe anew
}

// of returns the probing for a request, which it begins if there is none.
func (ps *probes) of(s *state.State, r *state.Request, names []string) *probing {
	key := probingKey{r.Nodes, r.Spare}
	if ps.byRequest == nil {
		ps.byRequest = map[probingKey]*probing{}
	}
	if p := ps.byRequest[key]; p == nil || p.decided {
		ps.byRequest[key] = newProbing(s, names, r.Spare)
	}
	return ps.byRequest[key]
}

func newProbing(s *state.State, names []string, spare bool) *probing {
	p := &probing{}
	add := func(name string, addr netip.AddrPort, foundIn uint64) {
		if addr.IsValid() && s.MayCall(foundIn) {
			p.machines = append(p.machines, wire.Target{Node: name, Addr: addr, Serial: s.KeySerial(name)})
		}
	}
	for _, name := range names {
		for _, stray := range s.StraysOf(name) {
			add(name, stray.Addr, stray.FoundIn)
		}
		if n := s.Node(name); n != nil && !spare {
			add(name, n.Addr, n.FoundIn)
		}
	}
	return p
}

// send sends the probes that are due, as far as the allowance goes.
func (ps *probes) send(now clock.Time, p *probing, probe func(netip.AddrPort, wire.Probe)) {
	if now >= ps.refillAt {
		ps.allowance, ps.refillAt = probesPerSweep, now.Add(sweep)
	}
	p.wanted = now
	for ; len(p.machines) > 0 && ps.allowance > 0; ps.allowance-- {
		next := p.sent % len(p.machines)
		if next == 0 {
			if now < p.nextRound {
				return
			}
			p.nextRound = now.Add(probeGap)
		}
		machine := p.machines[next]
		probe(machine.Addr, wire.Probe{Node: machine.Node, Serial: machine.Serial})
		p.sent++
	}
}

// allProbed reports whether probeRounds rounds are over, which they are once the next has begun.
func (p *probing) allProbed() bool {
	return len(p.machines) == 0 || p.sent > probeRounds*len(p.machines)
}

func (ps *probes) dropUnwanted(now clock.Time) {
	maps.DeleteFunc(ps.byRequest, func(_ probingKey, p *probing) bool { return now.Sub(p.wanted) > probingLife })
}

// concern reports whether nodes of an enclave have lately been said to be off.
func (ps *probes) concern(enclave string) bool {
	for _, p := range ps.byRequest {
		if p.enclaves[enclave] {
			return true
		}
	}
	return false
}
