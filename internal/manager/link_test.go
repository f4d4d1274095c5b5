package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// roots keeps the last heartbeat to each of two roots.
type roots [2]wire.Hello

func (r *roots) Send(_ netip.AddrPort, m wire.Message) {
	if hello, ok := m.(*wire.Hello); ok {
		r[hello.Root] = *hello
	}
}

// The follower's answer is read at once, and the leader's 39 ms later. If the manager's own turns
// take that long, it has only just missed a read.
func TestABusyManagerDoesNotBlameTheLeaderForItsOwnDelay(t *testing.T) {
	const delay = 39 * time.Millisecond
	for late, favoured := range map[time.Duration]bool{0: false, 30 * time.Millisecond: true} {
		var heard roots
		m, now := New(Config{Roots: []netip.AddrPort{somewhere, somewhere}}, &heard), clock.Time(1e9)
		for range 20 {
			m.Step(now)
			m.Receive(now, somewhere, &wire.Welcome{Beat: heard[1].Beat, Follower: true})
			m.Receive(now.Add(delay), somewhere, &wire.Welcome{Beat: heard[0].Beat})
			now = now.Add(heartbeat + late)
		}
		if heard[0].Favoured != favoured {
			t.Errorf("with heartbeats %v late, the leader is told %+v", late, heard[0])
		}
	}
}
