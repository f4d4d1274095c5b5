package overview

import (
	"testing"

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
