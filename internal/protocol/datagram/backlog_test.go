package datagram

import (
	"net/netip"
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// arrivals is a root that notes the kinds of message that it gets.
type arrivals []wire.Kind

func (a *arrivals) Receive(_ clock.Time, _ netip.AddrPort, m wire.Message) {
	*a = append(*a, m.Route().Kind)
}
func (a *arrivals) Step(clock.Time) clock.Time { return clock.Never }

func TestAHeartbeatPassesAFloodOfAnnouncementsAndOnlyRepeatsAreLost(t *testing.T) {
	l, err := Listen(Config{Addr: loopback, Sealer: seal.ForRoot(secret)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var got arrivals
	l.handler = &got
	const flood = 3 * announcementsPerTurn
	agent := seal.ForNodes(map[string]seal.Key{"a": secret.Node("a")})
	for run := range uint64(2 * flood) {
		sealed, _ := agent.Seal(nil, &wire.Announce{Node: "a", Run: min(run+1, flood)})
		l.unpack(loopback, sealed, 0)
	}
	sealed, _ := seal.ForManager(secret, 1).Seal(nil, &wire.Hello{Session: wire.Session{Manager: 1}})
	l.unpack(loopback, sealed, 0)
	if len(got) != announcementsPerTurn+1 || got[announcementsPerTurn] != wire.KindHello {
		t.Fatalf("the first turn took %d messages, the last of kind %d", len(got), got[len(got)-1])
	}
	for l.turn(false) {
	}
	if len(got) != flood+1 {
		t.Fatalf("%d of %d messages arrived", len(got), flood+1)
	}
}
