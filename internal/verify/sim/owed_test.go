package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/root/state"
)

// A sensor that says "idle" has the controller starve its node, except while it tells the truth.
func TestSeedsNoticeANodeThatGetsItsWattsOnlyInBlips(t *testing.T) {
	for truthful, broken := range map[time.Duration]bool{300 * time.Millisecond: true, 7500 * time.Millisecond: false} {
		t.Run(fmt.Sprint(truthful), func(t *testing.T) {
			s := newScript(t, 3, 4000)
			n := s.node(1)
			for at := time.Duration(0); at < time.Minute; at += 8 * time.Second {
				s.after(at, func() { n.flaws.absurd = nil })
				s.after(at+truthful, func() { n.flaws.absurd = &device.Reading{Draw: lowest} })
			}
			s.demandRecovery()
			if (s.failure != nil) != broken || broken && s.failure.Check != "reuse" {
				t.Errorf("got %v", s.failure)
			}
		})
	}
}

// change is a cluster of enclaves of two nodes, whose demands all change at one instant.
type change struct {
	cap           power.Watts
	sheets        []datasheet.Sheet
	before, after []power.Watts // in the usual range
	outage        time.Duration // for which the only manager is down, up to the change
}

// judge makes the change after each of several waits, so that it finds the controller in any state.
func (c change) judge(t *testing.T) {
	for wait := time.Second; wait < 25*time.Second; wait += 2900 * time.Millisecond {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			l := tinyLayout("n", 3, 1, len(c.sheets)/2, 2, c.cap)
			l.sheets = append(append(l.sheets, c.sheets...), c.sheets[0])
			for i, sheet := range c.sheets {
				l.genesis.Types = append(l.genesis.Types, state.NodeType{Nodes: l.nodes[i], Sheet: sheet})
			}
			s := newScriptIn(t, l)
			for i, demand := range c.before {
				s.setDemand(s.node(i+1), demand)
			}
			if s.wait(wait); c.outage > 0 {
				restart := s.managers[0].down()
				s.wait(c.outage)
				restart()
			}
			for i, demand := range c.after {
				s.setDemand(s.node(i+1), demand)
			}
			s.demandRecovery()
			s.verdict()
		})
	}
}

func sheetOf(t *testing.T, limits datasheet.Range, spec string) datasheet.Sheet {
	t.Helper()
	d, err := datasheet.Parse(spec)
	if err != nil {
		t.Fatal(err)
	}
	return datasheet.Sheet{Range: limits, Device: d}
}

// The small node is the only one that is throttled, so every watt that the slow ones keep above
// their demands comes out of its range of 600 W, and comes back 2 s late.
func TestASmallQuickNodeDoesNotPayForTheSearchOfSlowOnes(t *testing.T) {
	slow := sheetOf(t, usualRange, "write=5ms,settle=2s,sample=1s,window=1s,flag=false")
	change{
		cap: 7235, sheets: []datasheet.Sheet{sheetOf(t, datasheet.Range{Min: 300, Max: 900}, "inband"), slow, slow, slow},
		before: []power.Watts{3100, 3100, 3100, 1200}, after: []power.Watts{3100, 1722, 2394, 2259},
	}.judge(t)
}

// After an outage nothing is known of any node. On a poor sensor, the cushions that then show which
// are idle are a large part of a small headroom.
func TestIdleNodesGiveUpTheirCushionsAfterAnOutageUnderATightCap(t *testing.T) {
	bmc := sheetOf(t, usualRange, "bmc")
	change{
		cap: 6000, outage: 5 * time.Second, sheets: []datasheet.Sheet{bmc, bmc, bmc, bmc},
		before: []power.Watts{3100, 3100, 1200, 1200}, after: []power.Watts{1200, 1200, 3100, 1200},
	}.judge(t)
}

// An idle node that is held at its floor reads the same whatever it wants, and the watts for its
// rise must then come from devices that take 2 s to settle.
func TestARiseFromTheFloorIsFoundWithoutAFlagAndServedFromSlowDevices(t *testing.T) {
	slow := sheetOf(t, usualRange, "settle=2s,sample=50ms,window=50ms,bias=0.002,flag=false")
	exact := sheetOf(t, usualRange, "settle=450ms,sample=250ms,flag=false")
	change{
		cap: 17_144, sheets: []datasheet.Sheet{slow, slow, exact, slow, exact, slow, exact, slow},
		before: []power.Watts{3100, 3051, 3100, 2041, 1200, 1200, 1200, 3100},
		after:  []power.Watts{3100, 3100, 1200, 3100, 3100, 3096, 3100, 1200},
	}.judge(t)
}
