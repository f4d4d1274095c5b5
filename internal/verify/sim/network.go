package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
)

// network carries the lease protocol's messages as bytes, through the real codec.
type network struct {
	latency  time.Duration // a message takes from half of this to one and a half
	rules    []*rule
	encoder  wire.Encoder
	buffer   []byte
	decoders []*wire.Decoder // spare; a suspended step keeps one
	packets  []*packet       // spare

	refuses func(*process) bool // says whose port refuses a knock; nil if none does, as when machines are lost with their processes

	agentDatagrams int // sent to or by agents
}

// matcher picks out traffic. For a message between replicas, m is nil.
type matcher func(from, to *process, m wire.Message) bool

// rule spoils the traffic that it matches.
type rule struct {
	match           matcher
	loss, duplicate float64
	delay, jitter   time.Duration
	echo            time.Duration // how much later still a duplicate may come
	hold            bool          // until the rule is lifted
	held            []*packet
	link            *bottleneck // nil for any speed
}

func (r *rule) String() string {
	if r.hold {
		return "held back"
	}
	return fmt.Sprintf("loss %v, duplicates %v within %v, delay %v + %v", r.loss, r.duplicate, r.echo, r.delay, r.jitter)
}

// packet is a datagram, a message between replicas, or a call within a process.
type packet struct {
	from, to     *process
	source, dest netip.AddrPort
	data         []byte
	peer         consensus.Message
	call         func()
	leads        bool // it is the first message of its datagram
}

// impose returns the function that lifts the rule.
func (w *world) impose(r *rule) (lift func()) {
	w.rules = append(w.rules, r)
	return func() {
		w.rules = slices.DeleteFunc(w.rules, func(other *rule) bool { return other == r })
		for _, k := range r.held {
			w.queue.push(w.now.Add(w.latency), k)
		}
		r.held = nil
	}
}

// traffic matches messages of some kinds, or of all if none is given. A nil end is any.
func traffic(from, to *process, kinds ...wire.Kind) matcher {
	return func(sender, receiver *process, m wire.Message) bool {
		senderFits, receiverFits := from == nil || from == sender, to == nil || to == receiver
		if !senderFits || !receiverFits {
			return false
		}
		return kinds == nil || m != nil && slices.Contains(kinds, m.Route().Kind)
	}
}

// either matches what one of two matchers does.
func either(a, b matcher) matcher {
	return func(from, to *process, m wire.Message) bool { return a(from, to, m) || b(from, to, m) }
}

// between matches what a sends to b, and unless oneWay what b sends to a. A nil
// b is every other process.
func (w *world) between(a, b []*process, oneWay bool) matcher {
	inA, inB := make([]bool, len(w.everyone)), slices.Repeat([]bool{b == nil}, len(w.everyone))
	for _, p := range a {
		inA[p.index], inB[p.index] = true, false
	}
	for _, p := range b {
		inB[p.index] = true
	}
	return func(from, to *process, _ wire.Message) bool {
		forth, back := inA[from.index] && inB[to.index], inB[from.index] && inA[to.index]
		return forth || back && !oneWay
	}
}

func (w *world) send(from *process, dest netip.AddrPort, m wire.Message) {
	to := w.receiver(dest, m)
	w.buffer = w.encoder.Append(w.buffer[:0], m)
	if len(w.buffer) > wire.MaxMessage {
		w.fail("wire", "%s sent %d bytes: %s", from, len(w.buffer), describe(m))
	}
	if w.verbose {
		w.note("  %s > %v %s", from, to, describe(m))
	}
	for _, o := range w.observers {
		o.sent(from, to, m)
	}
	if to != nil {
		w.carry(from, to, m, w.buffer, consensus.Message{})
	}
}

// knock implements placement.Knock.
func (r *rootProcess) knock(to netip.AddrPort, _ wire.Message, refused func(clock.Time)) {
	if w, life := r.w, r.life; w.refuses != nil && w.refuses(w.processAt(to)) {
		w.after(2*w.latency, func() { replicaLinks{r}.postInLife(life, func() { refused(r.now()) }) })
	}
}

func hasEnded(p *process) bool { return p == nil || !p.up }

// carry loses a message or sends its copies on their way, as the rules that match it decide.
// A message of the lease protocol comes as m and data, and one between replicas as peer.
func (w *world) carry(from, to *process, m wire.Message, data []byte, peer consensus.Message) {
	var scratch [8]*rule
	matched, copies := scratch[:0], 1
	for _, r := range w.rules {
		if !r.match(from, to, m) {
			continue
		}
		if w.chance(r.loss) {
			if w.verbose && m != nil {
				w.note("    lost")
			}
			return
		}
		matched = append(matched, r)
		if w.chance(r.duplicate) {
			copies++
		}
	}
	for i := range copies {
		k := recycle(&w.packets)
		*k = packet{from: from, to: to, source: from.addr, dest: to.addr, data: append(k.data[:0], data...), peer: peer}
		w.dispatch(k, matched, i > 0)
	}
}

func (w *world) dispatch(k *packet, rules []*rule, duplicate bool) {
	delay := w.transit(k)
	for _, r := range rules {
		if r.hold {
			r.held = append(r.held, k)
			return
		}
		if r.link != nil {
			wait, admitted := r.link.admit(w.now, k)
			if !admitted {
				return
			}
			delay += wait
		}
		delay += w.span(r.delay, r.delay+r.jitter)
		if duplicate {
			delay += w.span(0, r.echo)
		}
	}
	k.from.lastDue = max(k.from.lastDue, w.now.Add(delay))
	w.queue.push(w.now.Add(delay), k)
}

func (k *packet) happen() {
	if k.to.addr == k.dest {
		k.to.enqueue(k)
	}
}

// open hands a packet to the program of the process that it has reached.
func (w *world) open(k *packet, p *process, now clock.Time) {
	switch {
	case k.call != nil:
		k.call()
		return
	case len(k.data) == 0:
		w.roots[k.peer.To-1].replica.Receive(k.peer)
	default:
		decoder := recycle(&w.decoders)
		if m, err := decoder.Decode(k.data); err != nil {
			w.fail("wire", "%s cannot read a message of kind %d from %s: %v", p, k.data[0], k.from, err)
		} else if m.Route().ReadBy(p.role) {
			for _, o := range w.observers {
				o.received(k.from, p, m)
			}
			p.program.receive(now, k.source, m)
			for _, o := range w.observers {
				o.handled(p, m)
			}
		}
		w.decoders = append(w.decoders, decoder)
	}
	w.packets = append(w.packets, k)
}

// recycle takes a spare, or makes one.
func recycle[T any](spares *[]*T) *T {
	n := len(*spares)
	if n == 0 {
		return new(T)
	}
	spare := (*spares)[n-1]
	*spares = (*spares)[:n-1]
	return spare
}
