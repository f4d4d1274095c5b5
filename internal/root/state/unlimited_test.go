package state

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// guarded is what the agent of n001 says, if its guard has that mode.
func guarded(mode datasheet.Mode) Announcement {
	a := machine("n001", 1, 1, 100)
	a.Hardware.Mode = mode
	return a
}

func (a asked) wantCounted(when string, want power.Watts) {
	a.t.Helper()
	for _, s := range []asked{a, a.restored()} {
		if got := s.Floors() + s.Overdraws().SetAside - 511*100; got != want {
			a.t.Errorf("%s, n001 counts at %v, want %v", when, got, want)
		}
		must(0, s.Recount())
	}
}

// remove first records an Unguarded node as overdrawn, as the leader does.
func (a asked) remove(node string) {
	if n := a.Node(node); n != nil {
		a.tell(Update{Overdraws: []Overdraw{{Node: node, Draw: n.UnguardedDraw()}}})
	}
	a.ask(Request{Kind: RemoveNodes, Nodes: node}, "")
	if a.Node(node) != nil {
		a.release(node)
	}
}

// noLimit has the ways in which n001 comes to have no limit. Each returns what it can then draw.
var noLimit = map[string]func(asked) power.Watts{
	"retired": func(a asked) power.Watts {
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "enforce"}, "")
		retiring := guarded(datasheet.Watch)
		retiring.Hardware.Boost = 50
		a.hear(retiring)
		return 350
	},
	"watched and never heard": func(a asked) power.Watts {
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "watch"}, "")
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "enforce"}, "")
		return 300
	},
	"simulated with a smaller range": func(a asked) power.Watts {
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "enforce", Max: 800}, "")
		a.hear(guarded(datasheet.Simulate))
		return 800
	},
	"behind a BMC, with no mode": func(a asked) power.Watts {
		redfish, _ := datasheet.Named("redfish")
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Device: &redfish}, "")
		a.ask(Request{Kind: SetHardware, Nodes: "n002", Mode: "enforce"}, "")
		return 300
	},
}

func TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit(t *testing.T) {
	add := Request{Kind: AddNodes, Nodes: "n001", Mode: "enforce"}
	on, off := Request{Kind: NodesOn, Nodes: "n001"}, Request{Kind: NodesOff, Nodes: "n001"}
	for how, uncap := range noLimit {
		for what, request := range map[string]func(asked){
			"a lower max":                func(a asked) { a.ask(Request{Kind: SetHardware, Nodes: "n001", Max: 150}, "") },
			"off and on":                 func(a asked) { a.switchOff("n001"); a.ask(on, "") },
			"off and on at once":         func(a asked) { a.ask(off, ""); a.ask(on, ""); a.release("n001") },
			"remove":                     func(a asked) { a.remove("n001") },
			"remove and add":             func(a asked) { a.remove("n001"); a.ask(add, "") },
			"off, remove and add":        func(a asked) { a.switchOff("n001"); a.remove("n001"); a.ask(add, "") },
			"remove, off and add":        func(a asked) { a.remove("n001"); a.ask(off, ""); a.ask(add, "") },
			"an agent's word":            func(a asked) { a.hear(guarded(datasheet.Enforce)) },
			"a snapshot while it is off": func(a asked) { a.switchOff("n001"); *a.State = *a.restored().State; a.ask(on, "") },
		} {
			a := newAsked(t)
			most := uncap(a)
			a.wantCounted(how, most)
			request(a)
			a.wantCounted(how+", after "+what, most)
		}
	}
}

func TestOnlyALaterAcknowledgementProvesALimit(t *testing.T) {
	for how, uncap := range noLimit {
		a := newAsked(t)
		most := uncap(a)
		a.confirm("n001")
		earlier := a.Node("n001").FloorVersion
		a.hear(guarded(datasheet.Enforce))
		if a.Node("n001").FloorVersion == earlier {
			t.Errorf("%s, an earlier acknowledgement would count", how)
		}
		a.wantCounted(how, most)
		a.confirm("n001")
		a.wantCounted(how+" and then capped", 100)
	}
}

func TestARemovedMachineCountsAtItsFloorOnceItsSensorShowsALimit(t *testing.T) {
	a := newAsked(t)
	most := noLimit["retired"](a)
	a.remove("n001")
	a.hear(guarded(datasheet.Enforce))
	a.wantCounted("once its guard is heard", most)
	a.tell(Update{Strays: []StrayOverdraw{{Node: "n001", ID: 1}}})
	a.wantCounted("once it is within its floor", 100)
}

func TestNodesAreNotSwitchedOnIfTheirRangesWouldNeverFit(t *testing.T) {
	for _, uncap := range noLimit {
		a := newAsked(t)
		most := uncap(a)
		a.switchOff("n001")
		a.ask(Request{Kind: SetCap, Watts: 511*100 + most - 1}, "")
		a.wantRefusal(Request{Kind: NodesOn, Nodes: "n001"}, UnderFloors, "n001 count at all that they can draw")
		a.ask(Request{Kind: SetCap, Watts: 511*100 + most}, "")
		a.Schedule.Limits = []NamedLimit{{Name: "next-week", Watts: 512 * 100, Times: Times{From: 7 * 24 * 3600, Until: 8 * 24 * 3600}}}
		a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	}
}

func TestAProvenLimitIsNotTrustedOnceItMayHaveBeenLost(t *testing.T) {
	redfish, _ := datasheet.Named("redfish")
	for how, lose := range map[string]func(asked){
		"switched on before it has left": func(a asked) {
			a.ask(Request{Kind: NodesOff, Nodes: "n001"}, "")
			a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
		},
		"removed, once an operator has allowed for lifting it": func(a asked) {
			a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "watch"}, "")
			a.remove("n001")
		},
	} {
		a := newAsked(t)
		a.ask(Request{Kind: SetHardware, Nodes: "n001", Mode: "enforce", Device: &redfish}, "")
		heard := guarded(datasheet.Enforce)
		heard.Hardware.Timing = redfish.Timing
		a.hear(heard)
		a.confirm("n001")
		a.wantCounted("once it has obeyed", 100)
		lose(a)
		a.wantCounted(how, 300)
	}
}

func TestAMachineThatDrawsMoreThanItsHighestSettingCountsAtThat(t *testing.T) {
	a := newAsked(t)
	a.hear(guarded(datasheet.Enforce))
	for _, draw := range []power.Watts{450, 200} {
		a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: draw}}})
		a.confirm("n001")
		a.wantCounted("while it is overdrawn", 450)
	}
	a.tell(Update{Overdraws: []Overdraw{{Node: "n001"}}})
	a.confirm("n001")
	a.wantCounted("once it obeys", 100)
}

func TestAMachineThatWasCaughtAboveItsRangeCountsAtItsPeakUntilItsQuarantineEnds(t *testing.T) {
	for name, end := range map[string]func(asked){
		"a test":     func(a asked) { a.tell(Update{Trials: []Trial{{Node: "n001", Passed: true}}}) },
		"a clearing": func(a asked) { a.ask(Request{Kind: ClearDevices, Nodes: "n001"}, "") },
	} {
		a := caughtAboveItsRange(t)
		a.tell(Update{Overdraws: []Overdraw{{Node: "n001"}}})
		a.confirm("n001")
		a.wantCounted("while it idles, beside its manager's reserve", 500-a.Node("n001").ManagersReserve())
		if end(a); !a.Node("n001").Unconfirmed {
			t.Errorf("after %s, nothing asks it to confirm its limit", name)
		}
		a.confirm("n001")
		a.wantCounted("after "+name, 100)
	}
	a := caughtAboveItsRange(t)
	a.ask(Request{Kind: RemoveNodes, Nodes: "n001"}, "")
	a.release("n001")
	a.tell(Update{Strays: []StrayOverdraw{{Node: "n001", ID: 1}}})
	a.wantCounted("once it is removed, and idles", 500)
}

func caughtAboveItsRange(t *testing.T) asked {
	a, boosted := newAsked(t), guarded(datasheet.Enforce)
	boosted.Hardware.Boost = 200
	a.hear(boosted)
	a.tell(Update{Overdraws: []Overdraw{{Node: "n001", Draw: 450}}, Trials: []Trial{{Node: "n001", On: true}}})
	return a
}

func TestAnUpgradeFindsTheMachinesThatHaveNoLimit(t *testing.T) {
	s := New()
	genesis := Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300}, Cap: power.Megawatt, Nodes: "n[001-512]"}
	for i, c := range []Command{
		{Genesis: &genesis},
		{Request: &Request{Kind: SetHardware, Nodes: "n001", Mode: "enforce"}},
		{Update: &Update{Heard: Group([]Announcement{guarded(datasheet.Watch)})}},
	} {
		c.Format = Format6
		s.Apply(uint64(i+1), c)
	}
	a := asked{s, t}
	a.wantCounted("in format 6", 100)
	a.switchOff("n001")
	a.ask(Request{Kind: NodesOn, Nodes: "n001"}, "")
	a.wantCounted("after the upgrade", 300)
}
