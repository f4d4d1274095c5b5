package root

import (
	"net/netip"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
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
