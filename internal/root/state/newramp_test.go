package state

import "testing"

var someRamp = Request{Kind: SetRamp, Ramp: 6000, Now: someTime}

func TestARampWaitsForTheSensorsAndForDevicesThatIgnoreTheirGrants(t *testing.T) {
	a := newAsked(t)
	ramp := a.ask(someRamp, "")
	a.tell(Update{Ramped: ramp, Unproven: ramp})
	a = a.restored()
	a.wantOutcome(ramp, underWay)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}})
	a.wantOutcome(ramp, underWay)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n001"}}})
	a.wantOutcome(ramp, enforced)
}

func TestARampWaitsForDevicesInQuarantine(t *testing.T) {
	a := newAsked(t)
	a.hear(machine("n001", 7, 1, 100))
	a.tell(Update{Trials: []Trial{{Node: "n001", On: true}}})
	ramp := a.ask(someRamp, "")
	a.tell(Update{Ramped: ramp})
	a.wantOutcome(ramp, underWay)
	a.tell(Update{Trials: []Trial{{Node: "n001"}}})
	a.wantOutcome(ramp, enforced)
}

func TestRepeatsOfARampOrACapAreBoundedAndKeepNoChangeOfNodesOut(t *testing.T) {
	for _, repeated := range []Request{someRamp, {Kind: SetCap, Watts: 800_000}} {
		a := newAsked(t)
		a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 300}}})
		for range MaxPending {
			a.ask(repeated, "")
		}
		a.ask(Request{Kind: SetFloor, Nodes: "n002", Watts: 150}, "")
		for range 2 * MaxPending {
			a.ask(repeated, "")
		}
		if len(a.Pending) > 3*MaxPending {
			t.Errorf("after repeats of %s, %d changes are pending", repeated.Kind, len(a.Pending))
		}
	}
}
