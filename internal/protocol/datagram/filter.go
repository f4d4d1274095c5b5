package datagram

import (
	"container/heap"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
)

// maxDelayed bounds the messages that a Filter may have waiting. More are lost.
const maxDelayed = 1 << 18

// Packet is what a Filter knows of a message.
type Packet struct {
	Peer     netip.AddrPort
	Outbound bool
	Sealed   []byte // valid during the call
	Joined   bool   // it shares a datagram with an earlier message
}

// Verdict is a message's fate. The zero value lets it pass.
type Verdict struct {
	Drop           bool
	Delay          time.Duration // of real time, whatever the loop's clock does
	Duplicate      bool
	DuplicateDelay time.Duration
}

// Filter stands for a faulty network, below authentication. It judges each message alone,
// so that a fault can hit some of an agent's nodes. It is called on the loop's goroutine.
// Only the lab sets one.
type Filter func(Packet) Verdict

type delayed struct {
	Packet
	due clock.Time // on clock.Steady
}

// delayLine is a heap of messages, the first due first.
type delayLine []delayed

func (d delayLine) Len() int           { return len(d) }
func (d delayLine) Less(i, j int) bool { return d[i].due < d[j].due }
func (d delayLine) Swap(i, j int)      { d[i], d[j] = d[j], d[i] }
func (d *delayLine) Push(x any)        { *d = append(*d, x.(delayed)) }

func (d *delayLine) Pop() any {
	last := len(*d) - 1
	x := (*d)[last]
	*d = slices.Delete(*d, last, last+1)
	return x
}

// passes reports whether the message goes on at once, and keeps any copy that
// is to go on later.
func (l *Loop) passes(p Packet) bool {
	if l.config.Filter == nil {
		return true
	}
	v := l.config.Filter(p)
	if v.Drop {
		return false
	}
	if v.Duplicate {
		l.hold(p, v.DuplicateDelay)
	}
	if v.Delay > 0 {
		l.hold(p, v.Delay)
	}
	return v.Delay <= 0
}

func (l *Loop) hold(p Packet, delay time.Duration) {
	if len(l.delayed) < maxDelayed {
		p.Sealed = slices.Clone(p.Sealed)
		heap.Push(&l.delayed, delayed{p, clock.Steady{}.Now().Add(delay)})
	}
}

// release passes on the delayed messages that are due.
func (l *Loop) release() {
	if len(l.delayed) == 0 {
		return
	}
	now := clock.Steady{}.Now()
	for len(l.delayed) > 0 && l.delayed[0].due <= now {
		d := l.delayed[0]
		heap.Pop(&l.delayed)
		if d.Outbound {
			slot, _ := l.out.room(d.Peer, d.Sealed)
			l.enqueue(d.Packet, slot)
		} else if l.deliver(d.Packet, l.config.Clock.Now()) && !d.Joined {
			l.counters.received.Add(1)
		}
	}
}
