package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/consensus"
)

// deaf is a log and an outbox for a root that only listens.
type deaf struct{ consensus.Log }

func (deaf) Remind(consensus.Commit)           {}
func (deaf) Send(netip.AddrPort, wire.Message) {}

func TestARestoredBookGoesOnFromTheTimeThatManagersKnow(t *testing.T) {
	const date, hour = 1_800_000_000_000, 3_600_000
	for told, want := range map[int64]billing.Clock{0: {Now: date}, date - hour: {Now: date}, date + 500: {Now: date}, date + hour: {Now: date + hour, Stepped: -hour}} {
		r := New(Config{Date: func() (time.Time, time.Duration) { return time.UnixMilli(date), 0 }}, deaf{}, deaf{})
		r.Receive(1, netip.AddrPort{}, &wire.Hello{Millis: told})
		if r.resumeBillClock([]byte{}); r.BillClock() != want {
			t.Errorf("a manager has told of %d, and the clock is %+v", told, r.BillClock())
		}
	}
}
