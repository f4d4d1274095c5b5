package sim

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// framing is what the seal, UDP, IP and Ethernet add to a message, in bytes.
const framing = 33 + 42

// bottleneck is one direction of a narrow link, with a queue that drops what does not fit.
type bottleneck struct {
	bitsPerSecond int
	queue         time.Duration // the longest wait
	freeAt        clock.Time
}

// admit returns how long a packet takes to get through, or false if it is dropped.
func (b *bottleneck) admit(now clock.Time, k *packet) (time.Duration, bool) {
	if b.freeAt.Sub(now) > b.queue {
		return 0, false
	}
	bits := 8 * (len(k.data) + framing)
	b.freeAt = max(b.freeAt, now).Add(time.Duration(bits) * time.Second / time.Duration(b.bitsPerSecond))
	return b.freeAt.Sub(now), true
}

// narrow puts some processes behind a link of that speed each way, and returns the function that ends that.
func (w *world) narrow(behind []*process, link bottleneck) (lift func()) {
	outward := w.between(behind, nil, true)
	inward := func(from, to *process, m wire.Message) bool { return outward(to, from, m) }
	liftOut, liftIn := w.impose(&rule{match: outward, link: new(link)}), w.impose(&rule{match: inward, link: new(link)})
	return func() {
		liftOut()
		liftIn()
	}
}
