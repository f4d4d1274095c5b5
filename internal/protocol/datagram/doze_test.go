package datagram_test

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/memnet"
)

// ticker asks for a step at each of some times, and notes when messages come.
type ticker struct {
	ticks, heard []clock.Time
}

func (k *ticker) Receive(now clock.Time, _ netip.AddrPort, _ wire.Message) {
	k.heard = append(k.heard, now)
}

func (k *ticker) Step(now clock.Time) clock.Time {
	return k.ticks[slices.IndexFunc(k.ticks, func(tick clock.Time) bool { return tick > now })]
}

func TestADatagramWaitsOnlyForATimerThatIsWithinTheDoze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = clock.Time(time.Millisecond)
		secret, network, anywhere := seal.Key{1}, memnet.New(), netip.MustParseAddrPort("127.0.0.1:0")
		loop, err := datagram.Listen(datagram.Config{
			Addr: anywhere, Sealer: seal.ForManager(secret, 1), Network: network, Clock: memnet.Clock{Booted: time.Now()}, Doze: 10 * time.Millisecond,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer loop.Close()
		k := &ticker{ticks: []clock.Time{8 * ms, 30 * ms, clock.Never}}
		go func() { _ = loop.Run(t.Context(), k) }()
		port, _ := network.Bind(anywhere, func() {})
		sealer := seal.ForNodes(map[string]seal.Key{"a": secret.Node("a")})
		for range 5 { // at 5, 10 and so on
			time.Sleep(5 * time.Millisecond)
			sealed, _ := sealer.Seal(nil, &wire.Report{Node: "a"})
			port.Send(loop.Addr(), sealed)
		}
		time.Sleep(time.Second)
		heard := make(chan []clock.Time)
		_ = loop.Post(t.Context(), func() { heard <- k.heard })
		got := <-heard
		for i := range got {
			got[i] /= ms
		}
		if want := []clock.Time{8, 10, 15, 20, 30}; !slices.Equal(got, want) {
			t.Errorf("they were read at %v ms, not %v", got, want)
		}
	})
}
