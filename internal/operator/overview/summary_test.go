package overview

import (
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestARestoreEnforcesNoMoreThanTheHardwareTakes(t *testing.T) {
	old, restored := state.New(), state.New()
	old.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-100]"}})
	restored.Apply(1, state.Command{Genesis: &state.Genesis{Backup: old.Snapshot(), Cap: 200_000}})
	if got := CaptureStamp(restored).DescribeCap(); got.CapW != 200_000 || got.EnforcedW != 310_000 {
		t.Errorf("%+v", got)
	}
}

func TestOldReadingsShowNoSettingsAboveWhatIsHeldNow(t *testing.T) {
	stale := wire.Totals{Setting: 9000, Draw: 8000}
	earlier := &Summary{enclaves: []enclave{{EnclaveView: root.EnclaveView{Name: "e001", Answering: true, Totals: stale}}}}
	between := &Summary{enclaves: []enclave{{EnclaveView: root.EnclaveView{Name: "e001", Totals: wire.Totals{Setting: 7000}}}}}
	between.Follow(earlier)
	if got := between.Usage(); got.SettingW != 7000 || got.DrawW != 8000 {
		t.Errorf("an enclave between managers: %+v", got)
	}

	d := machine(1, 10)
	d.Stamp.Floors, d.Held = 5000, 2000
	for i := range d.sent[0].Nodes {
		d.sent[0].Nodes[i].Setting, d.sent[0].Nodes[i].Draw = 900, 800
	}
	d.Finish(nil)
	if got := d.Jobs().Jobs[0]; got.SettingW != 7000 || got.DrawW != 8000 {
		t.Errorf("a job on the whole machine: %+v", got)
	}
	if got := d.describeCircuit(&branch{circuit: &circuit{original: &state.Circuit{}, held: 6000}, members: d.all}); got.SettingW != 6000 || got.DrawW != 8000 {
		t.Errorf("a circuit: %+v", got)
	}
}

func TestOnlyARecoverysGuessIsWarnedOfAsAssumed(t *testing.T) {
	var s Summary
	s.addUnconfirmed(&state.Enclave{Members: []*state.Node{{Name: "added", Reserved: 1200}, {Name: "guessed", Reserved: 3100, Guessed: true}}}, &wire.Totals{})
	if len(s.unheard) != 1 || s.unheard[0] != "guessed" {
		t.Errorf("the warning names %v", s.unheard)
	}
}

func TestNodesThatAreOffCountTowardsTheLimitsOfARequest(t *testing.T) {
	s := stateAfter(t, state.Request{Kind: state.NodesOff, Nodes: "n1"})
	released := state.Progress{Fence: s.Enclaves[0].Fence, Step: wire.Step{Node: "n1", Released: s.Node("n1").Leaving}}
	s.Apply(3, state.Command{Update: &state.Update{Progress: []state.Progress{released}}})
	if got := CaptureStamp(s).NodeCount; s.OffCount() != 1 || got != 100 {
		t.Errorf("%d nodes are off, and %d count as registered", s.OffCount(), got)
	}
}
