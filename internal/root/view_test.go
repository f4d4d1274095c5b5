package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestTheViewShowsNoSettingsThatTheLedgerHasTakenBack(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	tenure := d.leader.enclaves[0].tenure.Tenure
	stale := wire.Totals{Setting: 5000, Draw: 4900, Answering: 2}
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Summary{Tenure: tenure, Renewal: wire.Renewal{Number: 1}, Totals: stale})
	if got := d.View(d.now).Enclaves[0].Totals; got.Setting != 4400 || got.Draw != 4900 {
		t.Errorf("under a cap of 4400 W that is kept: %+v", got)
	}
}

func TestAManagersEarlierRunIsUpOnlyIfItIsHeardAfterTheLater(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	heartbeat := func(run uint64) {
		d.step()
		hello := wire.Hello{Session: wire.Session{Manager: 1, Run: run}, Stamp: d.now}
		d.leader.placer.Managers.Hear(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &hello, hello.Leader)
	}
	heartbeat(1)
	heartbeat(2)
	if got := d.View(d.now).Managers; got[0].Up || !got[1].Up {
		t.Errorf("after a restart: %+v", got)
	}
	heartbeat(1)
	if got := d.View(d.now).Managers; !got[0].Up || !got[1].Up {
		t.Errorf("with both running: %+v", got)
	}
}

// The history would otherwise say that they fell to their floors.
func TestNodesThatKeepTheirSettingsAreCountedBeforeTheirReadingsCome(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n1")
	d.announce("n2")
	d.wait(time.Second)
	d.save(state.Request{Kind: state.SetHardware, Nodes: "n[1-2]", Hold: datasheet.KeepSetting.Spec()})
	d.wait(time.Second)
	d.leader.enclaves[0].tenure.readings.whole.Nodes = []wire.Reading{{Answering: true}, {Answering: true}}
	d.summarize(wire.Summary{Renewal: wire.Renewal{Number: 1}, Roster: d.state.Revision})
	if got := d.View(d.now).Enclaves[0].Keeping; got != 2 {
		t.Errorf("%d of 2 silent nodes count as keeping their settings", got)
	}
}
