package agent

import (
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestAProbeIsAnsweredAtOnce(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	before := b.announces
	b.Receive(somewhere, &wire.Probe{Node: "n1"})
	if b.announces != before+1 || b.announced.Orphaned {
		t.Fatalf("%d answers, the last %+v", b.announces-before, b.announced)
	}
}

// The roots believe that a machine with no known address is off if they have not heard it for 5 s.
func TestARunWithNoGrantIsHeardThriceInFiveSeconds(t *testing.T) {
	b := newBench()
	for range 10 {
		b.announces = 0
		if b.wait(5 * time.Second); b.announces < 3 || b.announces > 7 {
			t.Fatalf("%d announcements", b.announces)
		}
	}
}

func TestAnOrphanAnnouncesItselfWithBackOff(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	b.announces = 0
	for range time.Minute / period {
		b.tick()
	}
	if b.announces < 10 || b.announces > 25 {
		t.Fatalf("%d announcements in a minute", b.announces)
	}
}

func TestAnAnnouncementIncludesAFloorThatMayStillLand(t *testing.T) {
	b := benchOf(settling)
	b.slow = true
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 2000, Until: b.now.Add(lease.NodeTerm)})
	if b.wait(2 * usualSilence); b.announced.Floor != 2000 {
		t.Fatalf("announced %+v", b.announced)
	}
}

func TestAnAgentWithGrantsRepeatsItsVersionNowAndThen(t *testing.T) {
	b := newBench()
	b.config.Version = "1.2"
	b.grant(7, 5, 1, 100)
	b.announces = 0
	for seq := range uint64(2 * refreshGap / time.Second) {
		b.now = b.now.Add(time.Second)
		b.grant(7, 5, seq+2, 100)
	}
	if b.announces < 1 || b.announces > 2 {
		t.Fatalf("%d announcements", b.announces)
	}
	if b.announced.Version != "1.2" || b.announced.Orphaned {
		t.Fatalf("announced %+v", b.announced)
	}
}

func TestARotatedKeyIsSoonAnnouncedAgainThoughTheNodeIsServed(t *testing.T) {
	b := newBench()
	b.config.Serial = 9
	b.grant(7, 5, 1, 100)
	b.announces = 0
	for seq := range uint64(30) {
		b.now = b.now.Add(time.Second)
		b.grant(7, 5, seq+2, 100)
	}
	if b.announces < 2 || b.announces > 4 || b.announced.Serial != 9 {
		t.Fatalf("%d announcements, the last %+v", b.announces, b.announced)
	}
}

func TestTheRunThatIsToldSoTakesAnotherIDEvenIfItHasHadGrants(t *testing.T) {
	for _, served := range []bool{false, true} {
		for run, keeps := range map[uint64]bool{7: false, 9: true} {
			b := newBench()
			if served {
				b.grant(7, 5, 1, 100)
			}
			b.Receive(somewhere, &wire.Probe{Node: "n1", Copy: true, Echo: run})
			if kept := b.announced.Hardware.ID == b.hardware.ID; kept != keeps || b.announced.Echo != run || b.hardwareKey != b.announced.Hardware.Key() {
				t.Errorf("served %v, and run %d is told: announced %+v", served, run, b.announced)
			}
		}
	}
}

// Its node may have been removed, so that no manager passes on its reports.
func TestAnOverdrawnNodeWithNoGrantsSoonTellsTheRoots(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 100)
	b.reading.Draw = 3100
	if b.wait(witnessSilence + 2*period); !b.announced.Overdrawn {
		t.Fatalf("announced %+v", b.announced)
	}
	b.announces = 0
	if b.wait(time.Second); b.announces == 0 {
		t.Error("the announcement is not repeated, though it may have been lost")
	}
}

func TestAGuardsWordIsRepeatedToRestoredRoots(t *testing.T) {
	b := newBench()
	b.hardware.Ungated = true
	b.restart()
	b.call(5)
	if b.Receive(somewhere, &wire.Probe{Node: "n1", Echo: b.config.Run, Recorded: true}); b.announcement(false).Unrecorded {
		t.Fatal("it is repeated though it is on record")
	}
	if b.fence.Epoch++; !b.announcement(false).Unrecorded {
		t.Error("it is not repeated in the next epoch")
	}
}
