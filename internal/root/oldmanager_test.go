package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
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

func TestKeepIsRefusedBesideOlderAgents(t *testing.T) {
	for _, older := range []bool{false, true} {
		d := newDesk(datasheet.Device{})
		d.Receive(d.now, agentAddr, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now, Rules: wire.NewestRules, OlderAgents: older})
		request := state.Request{Kind: state.SetHardware, Nodes: "n1", Hold: datasheet.KeepSetting.Spec()}
		if d.CheckUpgrade(&request); (request.Refused != nil) != older {
			t.Errorf("with older agents %t, it got %v", older, request.Refused)
		}
	}
}
