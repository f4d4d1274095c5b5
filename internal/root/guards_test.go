package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

var realNode = datasheet.Hardware{
	ID: 7, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}, Guard: datasheet.Guard{Watchdog: 2 * time.Second},
}

// newDeskBeside creates a cluster whose other roots know that format, until the result is changed.
func newDeskBeside(format int, types []state.NodeType) (d *desk, shared *int) {
	genesis := state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 9000, Nodes: "n[1-2]", Types: types}
	d = &desk{now: 1e9, index: 1}
	d.Root = New(Config{Genesis: func() state.Genesis { return genesis }, SharedFormat: func() int { return format }}, d, d)
	d.Lead(d.index)
	d.wait(100 * time.Millisecond)
	return d, &format
}

func (d *desk) announceRealNode() {
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:2"), &wire.Announce{Node: "n1", Hardware: realNode, Floor: 1200})
	d.wait(100 * time.Millisecond)
}

// An older root that became the leader would reuse its watts without waiting for its watchdog.
func TestARealNodeIsServedOnlyOnceEveryRootKnowsOfGuards(t *testing.T) {
	d, shared := newDeskBeside(state.OldestSharedFormat, nil)
	d.announceRealNode()
	if strays := d.state.Strays(); d.state.Node("n1").Hardware != nil || len(strays) != 1 || strays[0].Cause != state.StrayRefused || strays[0].Floor != 3100 {
		t.Fatalf("beside an older root, the strays are %+v", strays)
	}
	*shared = state.Format
	d.wait(time.Second)
	d.announceRealNode()
	restored, err := state.Restore(d.state.Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	if h := restored.Node("n1").Hardware; h == nil || *h != realNode || len(restored.Strays()) != 0 {
		t.Fatalf("after the upgrade, its machine is %+v, and the strays are %+v", h, restored.Strays())
	}
}

// An older root would apply the request without its boot, and then hold another floor than the leader.
func TestABootIsRefusedUntilEveryRootKnowsOfGuards(t *testing.T) {
	d, shared := newDeskBeside(state.OldestSharedFormat, nil)
	var result state.Result
	ask := func() {
		d.Submit(state.Request{Kind: state.SetHardware, Nodes: "n1", Boot: 2000}, func(r state.Result, _ error) { result = r })
		d.commit()
	}
	if ask(); result.Refusal == nil || d.state.Node("n1").Sheet.Boot != 0 {
		t.Fatalf("beside an older root: %+v", result)
	}
	*shared = state.Format
	if ask(); result.Refusal != nil || d.state.Node("n1").Published != 2000 {
		t.Fatalf("after the upgrade: %+v", result)
	}
}

func TestAClusterThatIsCreatedWithABootKnowsOfGuardsAtOnce(t *testing.T) {
	sheet := realNode.Sheet
	sheet.Boot = 2000
	d, _ := newDeskBeside(0, []state.NodeType{{Nodes: "n1", Sheet: sheet}})
	if d.announceRealNode(); d.state.Node("n1").Hardware == nil {
		t.Fatalf("the format is %d", d.state.Format())
	}
}

// It would free its predecessor's watts without waiting for the watchdog.
func TestAnOlderManagerOfARealNodeIsNotConfirmed(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceRealNode()
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}})
	if d.wait(200 * time.Millisecond); d.offer.Confirmed.Number != 0 {
		t.Fatalf("an older manager is offered %+v", d.offer)
	}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 2}, Polled: true})
	if d.wait(200 * time.Millisecond); d.offer.Confirmed.Number != 2 || !d.offer.Guarded {
		t.Fatalf("a newer manager is offered %+v", d.offer)
	}
}

func TestALateAnnouncementShortensNoWatchdog(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceRealNode()
	late := realNode
	late.Watchdog = time.Second
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:2"), &wire.Announce{Node: "n1", Hardware: late, Floor: 1200})
	d.wait(100 * time.Millisecond)
	n := d.state.Node("n1")
	if told := d.leader.enclaves[0].guardOf(n); *n.Hardware != late || told != realNode.Guard {
		t.Fatalf("its manager is told %+v of %+v", told, n.Hardware)
	}
}

func TestAnEnclaveWithARealNodeGoesToAManagerThatKnowsOfGuards(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceRealNode()
	beat := func(managers ...wire.Hello) {
		for range 50 {
			for _, hello := range managers {
				hello.Leader, hello.Stamp = d.leader.fence, d.now
				d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &hello)
			}
			d.wait(maxDivisionGap)
		}
	}
	older := []wire.Hello{{Session: wire.Session{Manager: 1, Run: 1}}, {Session: wire.Session{Manager: 2, Run: 1}}}
	e := d.state.Enclave("e001")
	if beat(older...); e.Manager.Manager != 1 || !d.View(d.now).Enclaves[0].AwaitsUpgrade {
		t.Fatalf("among older managers it went to %v, and the view is %+v", e.Manager, d.View(d.now))
	}
	if beat(append(older, wire.Hello{Session: wire.Session{Manager: 3, Run: 1}, Guards: true})...); e.Manager.Manager != 3 || d.View(d.now).Enclaves[0].AwaitsUpgrade {
		t.Fatalf("beside a newer manager it went to %v, and the view is %+v", e.Manager, d.View(d.now))
	}
}
