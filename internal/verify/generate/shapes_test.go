package generate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

func drawShape(t *testing.T, name string, seed uint64, device string) (*scenario.Scenario, []byte) {
	t.Helper()
	s, err := Shape(name, seed, device)
	return asRead(t, s, err)
}

// A shape whose demand always fitted the cap would not tell one controller from another.
func TestEveryShapeIsValidAndHasToShareItsCap(t *testing.T) {
	for _, name := range slices.Concat(Shapes(), HeldOutShapes()) {
		for seed := range uint64(8) {
			s, _ := drawShape(t, name, seed, "inband")
			traces, share, most := s.Traces(1, shapeNodes), s.Machine.Cap/shapeNodes, power.Watts(0)
			for at := time.Duration(0); at < s.Duration; at += time.Second {
				for i := range traces {
					most = max(most, traces[i].Demand(at))
				}
			}
			if share <= usual.Min || share >= most {
				t.Errorf("%s gives each node %v, and the most that one wants is %v", s.Name, share, most)
			}
		}
	}
}

func TestAShapeFollowsItsSeedWhateverTheDevice(t *testing.T) {
	for _, name := range slices.Concat(Shapes(), HeldOutShapes()) {
		s, first := drawShape(t, name, 1, "")
		_, again := drawShape(t, name, 1, "")
		other, _ := drawShape(t, name, 2, "")
		slow, _ := drawShape(t, name, 1, "bmc")
		if !bytes.Equal(first, again) || reflect.DeepEqual(s.Jobs, other.Jobs) || !reflect.DeepEqual(s.Jobs, slow.Jobs) || slow.Machine.Device.Name() != "bmc" {
			t.Errorf("%s does not follow its seed alone", name)
		}
	}
}

func TestMeanDemandCountsPeriodsAndIdleTime(t *testing.T) {
	g := newGenerator("", time.Minute, 1, 1)
	g.Machine = scenario.NewMachine(4, 0)
	g.add(scenario.Job{Nodes: []int{1, 2}, Power: []scenario.Step{{Power: 2200}, {At: time.Second, Power: 1200}}, Period: 4 * time.Second})
	g.add(scenario.Job{Nodes: []int{3}, Start: 30 * time.Second, Power: []scenario.Step{{Power: 1800}, {At: time.Hour, Power: 3000}}})
	if got := g.Machine.FirstFloors() + power.Watts(g.MeanAboveFloors()); got != 4*1200+2*250+300 {
		t.Errorf("got %v", got)
	}
}

func TestDrawnDevicesAreWithinTheLimitsAndReachThem(t *testing.T) {
	var longest datasheet.Timing
	var worst float64
	for seed := range uint64(40) {
		d := Device(seed)
		if read, err := datasheet.Parse(datasheet.Spec(d).String()); err != nil || read != d {
			t.Errorf("%+v is read as %+v, %v", d, read, err)
		}
		longest, worst = longest.Slower(d.Timing), max(worst, d.Error, d.Bias)
	}
	if longest.Write != datasheet.MaxWrite || longest.Settle != datasheet.MaxSettle || worst != datasheet.MaxFraction {
		t.Errorf("the worst figures are %+v and %v", longest, worst)
	}
}

func TestUnknownShapesAreRefused(t *testing.T) {
	for _, c := range [][2]string{{"square", ""}, {"calm", MixedDevices}} {
		if _, err := Shape(c[0], 1, c[1]); err == nil {
			t.Errorf("%q was drawn", c)
		}
	}
}
