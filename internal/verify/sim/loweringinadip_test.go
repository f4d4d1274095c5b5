package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// Even a brief cut has the other nodes of a parallel job wait, and then they read as wanting less.
func TestALoweringWithRoomForAJobCutsNoneOfItsDraw(t *testing.T) {
	const dipped = lowest + 800
	lowerings := map[string]state.Request{
		"cap": capOf(7000), "maximum": {Kind: state.SetHardware, Nodes: "n1", Max: 2600},
		"job": {Kind: state.StartJob, Name: "j", Nodes: "n1", Reason: "by hand", Ranges: map[string]power.JobRange{"j": {Max: 2600}}},
	}
	for _, device := range []string{"bmc", "ideal", "inband"} {
		for name, request := range lowerings {
			t.Run(device+" "+name, func(t *testing.T) {
				sheet, _ := datasheet.Named(device)
				s := newScriptOn(t, sheet, 3, ample)
				s.wait(10 * time.Second)
				s.demandEverywhere(dipped)
				s.wait(time.Minute)
				lowering, least := s.save(request), power.Max
				s.await(8*time.Second, func() bool { least = min(least, s.node(1).draw()); return false })
				if enforced := s.log.state.Enforced(lowering); !enforced || least < dipped {
					t.Errorf("enforced: %v, after a draw of %v: %s", enforced, least, s.potentials())
				}
			})
		}
	}
}
