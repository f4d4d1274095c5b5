package sim

import (
	"time"

	"wattlease/internal/base/clock"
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
