package datagram

import (
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const ms = time.Millisecond

var errStale = errors.New("waited too long")

// WaitBounds are the upper ends of all the buckets of Waits but the last, which has none.
var WaitBounds = [...]time.Duration{ms, 2 * ms, 5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms, 100 * ms, 200 * ms, 500 * ms, 1000 * ms}

// Waits counts how long due work has waited for a loop: each datagram from its arrival in the
// socket, and each timer from its time, until Step began. So it includes any wait for a core.
// It holds no pointers, so that the lab can keep it in memory that it shares.
type Waits struct {
	counts       [len(WaitBounds) + 1]atomic.Uint64
	sum, longest atomic.Int64
}

// WaitCounts is a reading of Waits.
type WaitCounts struct {
	Counts [len(WaitBounds) + 1]uint64
	Sum    time.Duration
}

func (w *Waits) add(wait time.Duration) {
	wait = max(wait, 0) // the kernel dates arrivals by the wall clock, which can be set back
	bucket := 0
	for bucket < len(WaitBounds) && wait > WaitBounds[bucket] {
		bucket++
	}
	w.counts[bucket].Add(1)
	w.sum.Add(int64(wait))
	if int64(wait) > w.longest.Load() {
		w.longest.Store(int64(wait))
	}
}

// Read may be called from any goroutine.
func (w *Waits) Read() (c WaitCounts) {
	for i := range c.Counts {
		c.Counts[i] = w.counts[i].Load()
	}
	c.Sum = time.Duration(w.sum.Load())
	return c
}

// TakeLongest returns the longest wait since it was last called.
func (w *Waits) TakeLongest() time.Duration { return time.Duration(w.longest.Swap(0)) }

// Histogram returns the counts as Prometheus has them: in seconds, and each with all the shorter waits.
func (c WaitCounts) Histogram() (count uint64, sum float64, within map[float64]uint64) {
	within = map[float64]uint64{}
	for i, bound := range WaitBounds {
		count += c.Counts[i]
		within[bound.Seconds()] = count
	}
	return count + c.Counts[len(WaitBounds)], c.Sum.Seconds(), within
}

// arrival is the control message in which the kernel dates a datagram.
type arrival struct {
	unix.Cmsghdr
	at unix.Timespec
}

// dateArrivals has the kernel fill in the batch's arrivals, from the sockets that ask for them.
func (b *batch) dateArrivals() {
	for i := range b.headers {
		b.headers[i].Control = (*byte)(unsafe.Pointer(&b.arrivals[i]))
		b.headers[i].SetControllen(int(unsafe.Sizeof(arrival{})))
	}
}

func (l *Loop) noteArrival(now time.Time, at int64) {
	l.arrived, l.queue = append(l.arrived, at), time.Duration(now.UnixNano()-at)
}

// stale reports whether the datagram that has just been read should be dropped unopened.
func (l *Loop) stale(datagram []byte) bool {
	return l.config.StaleAfter > 0 && l.queue > l.config.StaleAfter && seal.Kind(datagram) == wire.KindReport
}

// Queue returns how long the last datagram of this turn had waited, if Config.Waits is set. It is about 0 while the loop keeps up.
func (l *Loop) Queue() time.Duration { return l.queue }

// countWaits ends the waits of the datagrams that this turn has read, and of the timer if that is due.
func (l *Loop) countWaits(stepBegan time.Time, now clock.Time) {
	if l.config.Waits != nil && l.due != 0 && l.due <= now {
		l.config.Waits.add(now.Sub(l.due))
	}
	for _, at := range l.arrived {
		l.config.Waits.add(time.Duration(stepBegan.UnixNano() - at))
	}
	l.arrived = l.arrived[:0]
}
