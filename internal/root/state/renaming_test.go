package state

import "testing"

func TestACircuitWithFeedsIsRenamedOnlyOnceItsNewNameIsRead(t *testing.T) {
	a, _ := newWired(t)
	a.ask(tableAt(0, 0, rackLine), "")
	renaming := importOf("Rack n[119-138] 3000", "row n[101-140] 8000")
	renaming.Prune = true
	a.ask(renaming, Conflict)
	renamed := rackLine
	renamed.Circuit = "Rack"
	a.ask(tableAt(1, 0, renamed, rackLine), "")
	a.ask(renaming, "")
}
