package manager

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestARaiseThatFindsRoomInPiecesIsOneGrant(t *testing.T) {
	for name, last := range map[string]power.Watts{"the rest comes": 1900, "it does not": 700} {
		d := newServingDesk(0)
		d.lower(500)
		d.reportThat(wire.Report{Acked: d.granted().Seq, Holding: 500})
		d.wait(2 * roomWait)
		sent := len(d.grants)
		d.offer.Share = 5000
		for _, d.offer.Headroom = range []power.Watts{600, last} {
			d.confirm()
			d.step()
		}
		if d.step(); len(d.grants) != sent+1 || d.granted().Headroom != last {
			t.Errorf("%s: granted %+v", name, d.grants[sent:])
		}
	}
}
