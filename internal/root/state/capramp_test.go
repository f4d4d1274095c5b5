package state

import "testing"

func TestRepeatsOfACapsRampKeepNoChangeOfNodesOut(t *testing.T) {
	a := newAsked(t)
	for range MaxPending {
		a.ask(Request{Kind: SetCap, Watts: 800_000, Ramp: 60, Now: secondsIn(0)}, "")
	}
	a.ask(Request{Kind: SetFloor, Nodes: "n001", Watts: 150}, "")
}
