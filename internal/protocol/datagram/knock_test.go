package datagram

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

func TestOnlyAClosedPortRefusesAKnock(t *testing.T) {
	l, open, closed := start(t, Config{}, nil), newPeer(t, loopback), newPeer(t, netip.MustParseAddrPort("127.0.41.7:0"))
	closed.conn.Close()
	refusals := make(chan netip.AddrPort, 1000)
	knock := func(at netip.AddrPort) {
		err := l.Post(t.Context(), func() { l.Knock(at, &wire.Grant{Node: "a", Seq: 7}, func(clock.Time) { refusals <- at }) })
		if err != nil {
			t.Fatal(err)
		}
	}
	knock(open.addr())
	if seq, _ := open.grant(); seq != 7 {
		t.Errorf("the open port got grant %d", seq)
	}
	for deadline := time.Now().Add(patience); len(refusals) == 0; time.Sleep(knockWait / 20) { // on a busy host a knock's wait may end before it is sent
		if knock(closed.addr()); time.Now().After(deadline) {
			t.Fatal("the closed port did not refuse")
		}
	}
	if at := <-refusals; at != closed.addr() {
		t.Errorf("%v refused", at)
	}
}
