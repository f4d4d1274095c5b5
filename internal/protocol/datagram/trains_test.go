package datagram

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

const trainedGrants = 200 // more than one train takes

// grantMany has a loop that is not running prepare grants for a peer, which knows quick tags or does not.
func grantMany(t *testing.T, quick bool) (*Loop, *peer) {
	t.Helper()
	sealer, p := seal.ForManager(secret, 1), newPeer(t, loopback)
	l, err := Listen(Config{Addr: loopback, Sealer: sealer})
	if err != nil {
		t.Fatal(err)
	}
	if t.Cleanup(l.Close); !l.out.trains {
		t.Skip("this kernel has no segmentation offload")
	}
	if quick {
		call, _ := sealer.Seal(nil, &wire.Call{Node: "a"})
		_, _ = p.sealer.Open(call)
	}
	if _, err := sealer.Open(p.report(0)); err != nil {
		t.Fatal(err)
	}
	for seq := range uint64(trainedGrants) {
		l.Send(p.addr(), &wire.Grant{Node: "a", Seq: seq})
	}
	return l, p
}

func TestATrainArrivesAsDatagramsEvenWhereTheKernelRefusesIt(t *testing.T) {
	for _, noChecksums := range []int{0, 1} {
		l, p := grantMany(t, true)
		if datagramsIn(l.out.filled[0]) == 1 {
			t.Fatal("no train was made")
		}
		if err := unix.SetsockoptInt(l.medium.(*udp).senders[0], unix.SOL_SOCKET, unix.SO_NO_CHECK, noChecksums); err != nil {
			t.Fatal(err)
		}
		l.flush()
		for want := range uint64(trainedGrants) {
			if seq, _ := p.grant(); seq != want {
				t.Fatalf("got %d, want %d", seq, want)
			}
		}
		if l.out.trains != (noChecksums == 0) {
			t.Errorf("with SO_NO_CHECK at %d, more trains would be sent: %v", noChecksums, l.out.trains)
		}
	}
}

func TestAnOlderPeerGetsNoPadding(t *testing.T) {
	l, _ := grantMany(t, false)
	if slices.ContainsFunc(l.out.filled[:], func(data []byte) bool { return datagramsIn(data) > 1 }) {
		t.Error("a train was made")
	}
}

func TestPaddingIsNoMessage(t *testing.T) {
	var l Loop
	if l.unpack(loopback, append(newPeer(t, loopback).report(1), make([]byte, 100)...)); len(l.arrivals) != 1 {
		t.Errorf("%d messages", len(l.arrivals))
	}
}
