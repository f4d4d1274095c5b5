package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

func (d *desk) save(r state.Request) {
	d.Submit(r, func(state.Result, error) {})
	d.commit()
}

// offOnceDecided asks again for as long as the leader is listening, as the CLI does.
func (d *desk) offOnceDecided(node string, pass func(time.Duration)) string {
	for {
		if got := d.off(node, pass); got != "listening" {
			return got
		}
	}
}

// The agent says nothing for 6 s after its last grant, answers no probe, and has its first announcement lost.
func TestANodeWhoseKeyHasEndedIsNotOffWhileItsAgentSends(t *testing.T) {
	for _, kind := range []state.Kind{state.RevokeKeys, state.RotateKey} {
		for runs, want := range map[bool]string{true: "refused", false: "saved"} {
			d := newDesk(datasheet.Ideal)
			d.manageSilent(2 * presence.FirstOverheard)
			d.save(state.Request{Kind: kind, Nodes: "n1"})
			announces := d.now.Add(10 * time.Second)
			got := d.offOnceDecided("n1", func(length time.Duration) {
				if d.manageSilent(length); runs && d.now >= announces {
					d.announce("n1")
				}
			})
			if got != want {
				t.Errorf("after %s, with runs %v: %s", kind, runs, got)
			}
		}
	}
}

func TestANodeIsNotOffWhileAnAgentOfAnotherVersionSends(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * presence.FirstOverheard)
	d.HeardOtherVersion("n1", 0)
	d.manageSilent(9 * time.Second) // two announcements are lost
	if got := d.offOnceDecided("n1", d.manageSilent); got != "refused" {
		t.Fatalf("while it runs: %s", got)
	}
	d.manageSilent(presence.OverheardFor)
	if got := d.offOnceDecided("n1", d.manageSilent); got != "saved" {
		t.Fatalf("once it is silent: %s", got)
	}
}

func TestAnUnknownAgentOfAnotherVersionHasOneFloorReserved(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	before := d.state.Floors()
	for range 2 {
		d.HeardOtherVersion("n9", 0)
		d.HeardOtherVersion("n9", 0)
		d.wait(time.Second)
	}
	if more := d.state.Floors() - before; more != 3100 {
		t.Fatalf("%v more is reserved", more)
	}
	d.announce("n9")
	if d.wait(time.Second); d.state.Floors()-before != 1200 {
		t.Fatalf("once it is upgraded, %v more is reserved", d.state.Floors()-before)
	}
}

func TestAnEndedKeyKeepsNoFloorOfAMachineThatIsNoNode(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	d.wait(time.Second)
	d.save(state.Request{Kind: state.RevokeKeys, Nodes: "n9"})
	d.wait(presence.FirstOverheard)
	d.Submit(state.Request{Kind: state.NodesOff, Nodes: "n9", Spare: true}, func(state.Result, error) {})
	for range 2 * offTimeout / sweep {
		d.announce("n9")
		d.wait(sweep)
	}
	if d.state.HasFloor("n9") {
		t.Fatal("its thief still holds a floor")
	}
}

func TestASilentNodeWhoseAgentHasGoneBackToAnEndedKeyIsNamed(t *testing.T) {
	for _, answering := range []bool{true, false} {
		d := newDesk(datasheet.Ideal)
		d.save(state.Request{Kind: state.RotateKey, Nodes: "n1"})
		d.Receive(d.now, agentAddr, &wire.Announce{Node: "n1", Serial: d.state.KeySerial("n1"), Hardware: datasheet.Hardware{ID: 7, Sheet: *d.state.Node("n1").Sheet}})
		for range 10 {
			d.manage(time.Second, wire.Reading{Setting: 1200, Answering: answering})
			d.announce("n1")
		}
		if d.state.KeyIsUnused("n1") == answering {
			t.Errorf("answering %v: the key is unused: %v", answering, d.state.KeyIsUnused("n1"))
		}
	}
}

func TestAMachineWhoseGuardIsDeadIsNotTakenForOff(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * presence.FirstOverheard)
	d.Receive(d.now, otherAddr, &wire.Running{Node: "n1"})
	if got := d.offOnceDecided("n1", d.manageSilent); got != "refused" {
		t.Fatalf("while it runs: %s", got)
	}
	d.manageSilent(presence.OverheardFor)
	if got := d.offOnceDecided("n1", d.manageSilent); got != "saved" {
		t.Fatalf("once it is silent: %s", got)
	}
}

func TestAMachineThatRunsWithNoGuardHasAFloorReservedThoughItIsSaidToBeOff(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * presence.FirstOverheard)
	d.offOnceDecided("n1", d.manageSilent)
	released := wire.Step{Node: "n1", Released: d.state.Node("n1").Leaving}
	d.Receive(d.now, agentAddr, &wire.Progress{Tenure: d.leader.enclaves[0].tenure.Tenure, Steps: []wire.Step{released}})
	if d.manageSilent(time.Second); d.state.HasFloor("n1") {
		t.Fatal("it is not off")
	}
	d.Receive(d.now, otherAddr, &wire.Running{Node: "n1"})
	if d.wait(time.Second); !d.state.HasFloor("n1") {
		t.Error("no floor is reserved")
	}
}
