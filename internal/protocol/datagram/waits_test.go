package datagram

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// Only least waits are asserted, since a busy machine makes any wait longer.
const held = 60 * time.Millisecond

func TestADatagramWaitsFromItsArrival(t *testing.T) {
	var waits Waits
	e, p := start(t, Config{Waits: &waits}, nil), newPeer(t, loopback)
	p.send(e.Addr(), p.report(1))
	p.grant()
	// The kernel starts to date arrivals a moment after the machine's first socket has asked for that.
	for try := 0; try < 100 && waits.TakeLongest() < held; try++ {
		_ = e.Post(t.Context(), func() { p.send(e.Addr(), p.report(2)); time.Sleep(held) })
		p.grant()
	}
	count, sum, within := e.Stats().Waits.Histogram()
	if count != e.Stats().Received || within[0.05] == count || sum < held.Seconds() || sum > patience.Seconds() {
		t.Errorf("%d datagrams waited %v s in all, in the buckets %v", count, sum, within)
	}
}

func TestATimerWaitsFromItsTime(t *testing.T) {
	var waits Waits
	steps, done := 0, make(chan bool)
	start(t, Config{Waits: &waits}, func(now clock.Time) clock.Time {
		if steps++; steps == 1 {
			time.Sleep(held + time.Millisecond)
			return now.Add(time.Millisecond)
		} else if steps == 2 {
			close(done)
		}
		return clock.Never
	})
	await(t, done)
	if count, _, _ := waits.Read().Histogram(); count != 1 || waits.TakeLongest() < held || waits.TakeLongest() != 0 {
		t.Errorf("a late timer was counted as %+v", waits.Read())
	}
}

func TestAStaleReportIsDropped(t *testing.T) {
	e, p := start(t, Config{Waits: new(Waits), StaleAfter: held / 2}, nil), newPeer(t, loopback)
	holdUp := func(datagram []byte) {
		done := make(chan bool)
		_ = e.Post(t.Context(), func() { p.send(e.Addr(), datagram); time.Sleep(held); close(done) })
		await(t, done)
	}
	for try := 0; try < 100 && e.Stats().Dropped[errStale.Error()] == 0; try++ {
		holdUp(p.report(1))
	}
	if e.Stats().Dropped[errStale.Error()] == 0 {
		t.Fatal("every report was opened")
	}
	before := e.Stats().Received
	pong, _ := p.sealer.Seal(nil, &wire.Pong{Node: "a"})
	for try := 0; try < 100 && e.Stats().Received == before; try++ {
		holdUp(pong)
	}
	if e.Stats().Received == before {
		t.Error("a message of another kind was dropped too")
	}
}
