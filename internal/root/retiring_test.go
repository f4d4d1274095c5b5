package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestARetiringMachineIsAnsweredOnlyOnceItHasRoom(t *testing.T) {
	const floors, highest = 2400, 3100
	for limit, want := range map[power.Watts]bool{floors + highest: true, floors + highest - 1: false} {
		d := newDeskFor(state.Genesis{Limits: state.Limits{Min: 1200, Max: highest, MinEnclave: 1}, Cap: limit, Nodes: "n[1-2]", Device: datasheet.Ideal})
		watching := datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}
		watching.Mode = datasheet.Watch
		for range 30 { // the enclave's lease runs out meanwhile
			d.wait(time.Second / 2)
			d.Receive(d.now, otherAddr, &wire.Announce{Node: "gone", Run: 2, Floor: 1200, Hardware: watching, Retiring: true})
			if d.probe.Counted && d.state.Held() > 0 {
				t.Fatalf("it is answered while the others hold %v", d.state.Held())
			}
		}
		if d.probe.Counted != want {
			t.Errorf("under %v the last probe is %+v", limit, d.probe)
		}
	}
}
