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

// logWithDeadRoot has no format in common, though all that run know the newest.
type logWithDeadRoot struct{ *desk }

func (logWithDeadRoot) CommonFormat() uint8 { return 0 }

func TestADeadRootHoldsBillsUpOnlyUntilTheManagersAreUpgraded(t *testing.T) {
	for _, c := range []struct {
		from  state.Format
		rules wire.Rules
		want  state.Format
	}{{state.Format3, wire.RelayRules, state.Format3}, {state.Format3, wire.NewestRules, state.Newest}, {state.Format4, wire.NewestRules, state.Format4}} {
		d := &desk{now: 1e9}
		d.Root = New(Config{}, logWithDeadRoot{d}, d)
		genesis := state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}
		d.Propose(state.Command{Format: c.from, Genesis: &genesis}.Encode())
		d.commit()
		d.index++
		d.Lead(d.index)
		for d.step(); d.now < 20e9; d.wait(sweep) {
			d.Receive(d.now, agentAddr, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: d.leader.fence, Stamp: d.now, Rules: c.rules})
		}
		if got := d.state.Format(); got != c.want {
			t.Errorf("%+v gives format %d", c, got)
		}
	}
}
