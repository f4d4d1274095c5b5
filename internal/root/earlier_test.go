package root

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestANewClusterThatHearsOfAnEarlierOneDoesNotTrustItsFile(t *testing.T) {
	const epoch = 2000
	hello := func(epoch uint64) *wire.Hello {
		return &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: lease.Fence{Epoch: epoch}}
	}
	orphan := &wire.Announce{Node: "n1", Orphaned: true, Floor: 1200, Hardware: datasheet.Hardware{ID: 7}}
	restarted := &wire.Announce{Node: "n1", Followed: epoch - 1000, Floor: 1200, Hardware: datasheet.Hardware{ID: 7}}
	circuit := state.Request{Kind: state.AddCircuit, Name: "rack", Nodes: "n1", Watts: 3000}
	saving := func(r state.Request) func(*desk) {
		return func(d *desk) {
			d.Submit(r, func(result state.Result, err error) {
				if err != nil || result.Refusal != nil {
					t.Fatalf("%s: %v, %+v", r.Kind, err, result.Refusal)
				}
			})
		}
	}
	for name, c := range map[string]struct {
		before   func(*desk)
		message  wire.Message
		recovers bool
	}{
		"an earlier cluster's manager":   {func(*desk) {}, hello(epoch - 1000), true},
		"an earlier cluster's agent":     {func(*desk) {}, orphan, true},
		"such an agent, restarted":       {func(*desk) {}, restarted, true},
		"a new manager":                  {func(*desk) {}, hello(0), false},
		"its own manager":                {func(*desk) {}, hello(epoch), false},
		"its own agent":                  {func(d *desk) { d.announce("n1") }, orphan, false},
		"after a cap was set":            {func(d *desk) { d.setHeadroom(1000) }, hello(epoch - 1000), false},
		"after a cap was refused":        {func(d *desk) { d.setHeadroom(9000) }, hello(epoch - 1000), true},
		"a manager, after a new circuit": {saving(circuit), hello(epoch - 1000), true},
		"an agent, after a new circuit":  {saving(circuit), orphan, true},
		"an agent, after a removal":      {saving(state.Request{Kind: state.RemoveNodes, Nodes: "n2"}), orphan, false},
	} {
		d := newDeskFor(state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"})
		c.before(d)
		for range 3 {
			d.wait(time.Second)
			d.Receive(d.now, agentAddr, c.message)
			d.Receive(d.now, agentAddr, c.message)
		}
		if s := d.state; s.CapUnnamed() != c.recovers || s.Doubts.Has(state.DoubtKeys) != c.recovers || len(s.Gaps) > 1 {
			t.Errorf("%s: the cap is %v, after %d recoveries", name, s.Cap, len(s.Gaps))
		}
	}
}

func TestACapThatIsSavedAsAnEarlierClusterShowsItselfStands(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.Submit(state.Request{Kind: state.SetCap, Watts: 4000}, func(state.Result, error) {})
	d.Receive(d.now, agentAddr, &wire.Hello{Session: wire.Session{Manager: 1, Run: 1}, Leader: lease.Fence{Epoch: 1000}})
	if d.wait(time.Second); d.state.Cap != 4000 {
		t.Errorf("the cap is %v", d.state.Cap)
	}
}

func TestOneAgentAloneShowsNoEarlierCluster(t *testing.T) {
	d := newDeskFor(state.Genesis{Epoch: 2000, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 8800, Nodes: "n[1-4]"})
	for _, node := range []string{"n1", "n1", "n2"} {
		d.Receive(d.now, agentAddr, &wire.Announce{Node: node, Followed: 1000, Floor: 1200, Hardware: datasheet.Hardware{ID: 7}})
		if d.wait(time.Second); d.state.CapUnnamed() != (node == "n2") {
			t.Errorf("once %s is heard, the cap is %v", node, d.state.Cap)
		}
	}
}
