package state

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestAHigherFloorWaitsForTheSensorsToConfirmItsRoom(t *testing.T) {
	a := newAsked(t)
	raise := a.ask(raiseOf("n001", 200), "")
	done := wire.Step{Node: "n001", Floor: a.Node("n001").FloorVersion}
	a.tell(Update{Unproven: raise, Progress: []Progress{{Fence: a.Enclave("e001").Fence, Step: done}}})
	a.wantOutcome(raise, underWay)
	a.tell(Update{})
	a.wantOutcome(raise, enforced)
}
