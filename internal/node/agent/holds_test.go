package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func (b *bench) grantToKeep(seq uint64, headroom power.Watts) {
	b.Receive(somewhere, &wire.Grant{
		Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: seq, Floor: 1200, Headroom: headroom,
		Anchor: b.now, Until: b.now.Add(lease.NodeTerm), Keep: true,
	})
	b.Step()
}

// A guard may have raised its parts, and hung before it said so.
func TestAWriteThatRanOutUnseenIsUnreplacedUntilALaterOneLands(t *testing.T) {
	b := newBench()
	b.slow = true
	b.grant(7, 5, 1, 800)
	b.wait(2 * lease.NodeTerm)
	b.grant(7, 5, 2, 0)
	if b.wait(time.Second); b.last().Unreplaced != 800 {
		t.Fatalf("%v is unreplaced", b.last().Unreplaced)
	}
	b.land()
	if b.wait(time.Second); b.last().Unreplaced != 0 {
		t.Errorf("after a later write, %v is unreplaced", b.last().Unreplaced)
	}
}

func TestASettingThatRanOutIsUnreplacedUntilTheNextHasSettled(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 800)
	b.wait(2 * lease.NodeTerm)
	b.grant(7, 5, 2, 0)
	if b.wait(settling.Settle * 3 / 4); b.last().Unreplaced != 800 {
		t.Fatalf("%v is unreplaced", b.last().Unreplaced)
	}
	if b.wait(settling.Settle); b.last().Unreplaced != 0 {
		t.Errorf("once it has settled, %v is unreplaced", b.last().Unreplaced)
	}
}

func TestOnlyAWriteEndsADeadline(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 800)
	b.slow = true
	b.grantToKeep(2, 800)
	if b.tick(); len(b.writes) != 3 || b.writes[1].Kept() || !b.writes[2].Kept() {
		t.Errorf("writes: %v", b.writes[1:])
	}
}

func TestNoKeptWriteIsForgottenHoweverManyWait(t *testing.T) {
	for high := uint64(maxWrites - 3); high <= maxWrites; high++ {
		b := newBench()
		b.slow = true
		for seq := uint64(1); seq < 2*maxWrites; seq++ {
			if seq == high {
				b.grantToKeep(seq, 1500)
			} else {
				b.grantToKeep(seq, power.Watts(seq))
			}
		}
		if b.wait(time.Second); b.last().Holding != 1500 {
			t.Errorf("with write %d the highest, the node holds %v", high, b.last().Holding)
		}
	}
}

func TestANodeHoldsOnlyItsLastGrantOnceAFloodOfKeptWritesHasSettled(t *testing.T) {
	b := benchOf(settling)
	const flood = 2 * maxWrites
	for seq := uint64(1); seq < flood; seq++ {
		b.grantToKeep(seq, power.Watts(seq))
	}
	b.grantToKeep(flood, 0)
	b.grantToKeep(flood+1, 0) // a renewal, which needs no write
	if b.wait(3 * settling.Settle); b.last().Holding != 0 || b.last().Acked != flood+1 {
		t.Errorf("it holds %v, and has acknowledged grant %d", b.last().Holding, b.last().Acked)
	}
}

func TestOnlyAnUnservedRunDropsItsKeptSetting(t *testing.T) {
	b := newBench()
	b.grantToKeep(1, 800)
	fall := func(when string, run uint64, want power.Watts) {
		t.Helper()
		b.Receive(somewhere, &wire.Probe{Node: "n1", Echo: run, Fall: true})
		if got := b.writes[len(b.writes)-1].Cap; got != want {
			t.Errorf("%s, the setting is %v", when, got)
		}
	}
	fall("while it has grants", 7, 2000)
	b.wait(2 * lease.NodeTerm)
	fall("after a word to another run", 8, 2000)
	fall("after a word to this run", 7, 1200)
}

func TestARepeatedWordToFallMovesNoDeadline(t *testing.T) {
	b := benchOf(settling)
	b.grantToKeep(1, 800)
	b.wait(2 * lease.NodeTerm)
	fall := func() device.Setting {
		b.Receive(somewhere, &wire.Probe{Node: "n1", Echo: 7, Fall: true})
		b.wait(settling.Settle / 4)
		return b.writes[len(b.writes)-1]
	}
	first := fall()
	if second := fall(); first != second || first.Cap != first.Floor {
		t.Errorf("the setting was %+v, and is %+v", first, second)
	}
	b.call(6)
	if third := fall(); first != third {
		t.Errorf("the setting was %+v, and after another manager's call is %+v", first, third)
	}
}

func TestASettingThatOutlastedAHangMaySettleUnderALaterWrite(t *testing.T) {
	for lasting, disobeys := range map[time.Duration]bool{settling.Settle: false, 2 * settling.Settle: true} {
		b := benchOf(settling)
		b.drawFor(3*time.Second, 2000)
		b.slow = true
		b.grant(7, 5, b.Agent.grant.Seq+1, 1900)
		b.land() // as the agent hangs, so it never sees this setting in force
		b.now, b.slow, b.reading.Draw = b.now.Add(time.Minute), false, 3100
		b.tick()
		b.grant(7, 5, b.Agent.grant.Seq+1, 0)
		if b.wait(lasting); b.OnTrial() != disobeys {
			t.Errorf("after %v at its old setting, it is on trial: %v", lasting, b.OnTrial())
		}
	}
}
