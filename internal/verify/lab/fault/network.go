package fault

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/verify/lab/layout"
)

// Cut loses what Target sends to From and, unless OneWay, what comes back.
type Cut struct {
	Target, From layout.Set
	OneWay       bool
}

func (c *Cut) loses(sender, receiver layout.Endpoint) bool {
	forth, back := c.Target.Has(sender) && c.From.Has(receiver), c.From.Has(sender) && c.Target.Has(receiver)
	return forth || back && !c.OneWay
}

// Degrade spoils Target's traffic, both ways.
type Degrade struct {
	Target          layout.Set
	Loss, Duplicate float64
	Delay, Jitter   time.Duration
}

func (d *Degrade) spoil(v *datagram.Verdict) {
	if rand.Float64() < d.Loss {
		v.Drop = true
	}
	if !v.Duplicate && rand.Float64() < d.Duplicate {
		v.Duplicate, v.DuplicateDelay = true, v.Delay
	}
	v.Delay += d.Delay + rand.N(d.Jitter+1)
	if v.Duplicate {
		v.DuplicateDelay += d.Delay + rand.N(d.Jitter+1)
	}
}

// Filter returns the filter of the process that starts with endpoint first. It also counts
// the datagrams of roots and agents.
func (b *Board) Filter(l layout.Layout, first layout.Endpoint) datagram.Filter {
	role, n := l.Role(first)
	datagrams := new(atomic.Uint64)
	switch role {
	case layout.Root:
		datagrams = &b.Traffic(n).Datagrams
	case layout.Node:
		datagrams = &b.page.agents[(n-1)/l.NodesPerProcess%len(b.page.agents)].Datagrams
	}
	return func(p datagram.Packet) datagram.Verdict {
		if !p.Joined {
			datagrams.Add(1)
		}
		if r := b.rules(); len(r.Cuts)+len(r.Degrades) == 0 {
			return datagram.Verdict{}
		}
		peer, ours := l.At(p.Peer)
		if !ours {
			return b.judgeUnlisted(party(l, first, p))
		}
		return b.Judge(party(l, first, p), party(l, peer, p), p.Outbound)
	}
}

// judgeUnlisted is for a peer on a port that the layout lacks, which is a manager's further loop. That end enforces the cuts.
func (b *Board) judgeUnlisted(self layout.Endpoint) (v datagram.Verdict) {
	for _, d := range b.rules().Degrades {
		if d.Target.Has(self) {
			d.spoil(&v)
		}
	}
	return v
}

// party returns who sends or receives a message in the process that starts with endpoint
// first. An agent's nodes share its address, so the message has to say which is meant.
func party(l layout.Layout, first layout.Endpoint, p datagram.Packet) layout.Endpoint {
	n, err := strconv.Atoi(strings.TrimPrefix(string(seal.Node(p.Sealed)), "n"))
	if role, _ := l.Role(first); role != layout.Node || err != nil {
		return first
	}
	return l.Endpoint(layout.Node, n)
}

// Judge returns the fate of a message that self sends to peer, or receives from
// it. Both ends enforce a cut, which so takes what is already queued too. Each
// degrade is applied once: by the sender if it is a target, else by the receiver.
func (b *Board) Judge(self, peer layout.Endpoint, outbound bool) (v datagram.Verdict) {
	r := b.rules()
	sender, receiver := peer, self
	if outbound {
		sender, receiver = self, peer
	}
	for _, c := range r.Cuts {
		if c.loses(sender, receiver) {
			return datagram.Verdict{Drop: true}
		}
	}
	for _, d := range r.Degrades {
		if d.Target.Has(self) && (outbound || !d.Target.Has(peer)) {
			d.spoil(&v)
		}
	}
	return v
}
