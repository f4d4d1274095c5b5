package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/root/state"
)

func TestAHoldIsRefusedWhileAnOlderManagerIsInUse(t *testing.T) {
	d := newDesk(datasheet.Device{})
	d.waitWithManager(time.Second) // its hellos have the first rules
	for hold, refused := range map[datasheet.Hold]bool{0: false, datasheet.NeverReclaim: true, datasheet.KeepSetting: true} {
		request := state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: hold.Spec()}
		if d.CheckUpgrade(&request); (request.Refused != nil) != refused {
			t.Errorf("%+v got %v", request.Hold, request.Refused)
		}
	}
}
