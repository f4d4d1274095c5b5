package generate

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

func drawDay(t *testing.T, name string, seed uint64, device string) (*scenario.Scenario, []byte) {
	t.Helper()
	s, err := Day(name, seed, device)
	return asRead(t, s, err)
}

func TestEveryDayIsValidAndKeepsItsMachineBusy(t *testing.T) {
	for _, name := range Days() {
		s, _ := drawDay(t, name, 1, "")
		busy := 0
		for _, job := range s.Jobs {
			if job.Start == 0 {
				busy += len(job.Nodes)
			}
		}
		if busy < s.Machine.Nodes*95/100 || busy == s.Machine.Nodes {
			t.Errorf("%s starts with %d of %d nodes busy", name, busy, s.Machine.Nodes)
		}
	}
}

func TestADayFollowsItsSeed(t *testing.T) {
	_, first := drawDay(t, "small-day", 1, "")
	_, again := drawDay(t, "small-day", 1, "")
	_, other := drawDay(t, "small-day", 2, "")
	if !bytes.Equal(first, again) || bytes.Equal(first, other) {
		t.Error("the file does not follow the seed")
	}
}

func TestHalcyonRuns300To600Jobs(t *testing.T) {
	s, _ := drawDay(t, "inband-day", 1, "")
	for at := time.Duration(0); at < s.Duration; at += 10 * time.Second {
		running := slices.DeleteFunc(slices.Clone(s.Jobs), func(j scenario.Job) bool { return at < j.Start || at >= j.End })
		if len(running) < 300 || len(running) > 600 {
			t.Errorf("%d jobs run at %v", len(running), at)
		}
	}
	periodic := slices.ContainsFunc(s.Jobs, func(j scenario.Job) bool { return j.Period > 0 })
	skewed := slices.ContainsFunc(s.Jobs, func(j scenario.Job) bool { return j.Skew > 0 })
	if periodic || !skewed || s.Machine.Device.Name() != "inband" {
		t.Errorf("periodic: %v, skewed: %v, device: %+v", periodic, skewed, s.Machine.Device)
	}
}

func TestAMixedMachinesJobsAndCapsFitItsRanges(t *testing.T) {
	for name, limit := range map[string]power.Watts{"mixed-day": 22_600_000, "big-job-ends": 22_600_000, "three-failures": 2_260_000} {
		s, _ := drawDay(t, name, 1, MixedDevices)
		m := &s.Machine
		if m.Cap != limit {
			t.Errorf("%s has a cap of %v", name, m.Cap)
		}
		for _, job := range s.Jobs {
			sheet := m.Sheet(job.Nodes[0])
			outside := func(step scenario.Step) bool { return step.Power <= sheet.Min || step.Power > sheet.Max }
			if m.Sheet(job.Nodes[len(job.Nodes)-1]) != sheet || slices.ContainsFunc(job.Power, outside) {
				t.Fatalf("%s: job %s does not fit %v", name, job.ID, sheet.Range)
			}
		}
		for _, e := range s.Events {
			if e.Do == scenario.SetCap && (e.Cap >= m.FirstFloors()) != (e.Expect == scenario.OK) {
				t.Errorf("%s expects a cap of %v to be %s", name, e.Cap, e.Expect)
			}
		}
	}
}

func TestTheDemoFitsAnyMachineAndLength(t *testing.T) {
	for _, cores := range []int{1, 3, 200} {
		for _, length := range []time.Duration{time.Second, 2345 * time.Millisecond, 2 * time.Minute} {
			s, err := Demo(cores, length)
			if s, _ = asRead(t, s, err); len(s.Jobs) < 5 {
				t.Errorf("%d cores for %v have %d jobs", cores, length, len(s.Jobs))
			}
		}
	}
}

func TestTheWiredDaysHaveTheirRowsAndRacks(t *testing.T) {
	for name, last := range map[string][2]string{"wired-day": {"row010", "rack150"}, "huge-wired-day": {"row100", "rack1600"}} {
		s, _ := drawDay(t, name, 1, "")
		numbers := s.Machine.CircuitNumbers()
		if rows := numbers[last[0]]; numbers["rack001"] != rows+1 || numbers[last[1]] != len(numbers) {
			t.Errorf("%s has %d circuits, and should end with %v", name, len(numbers), last)
		}
	}
}

func TestUnknownDaysAreRefused(t *testing.T) {
	for _, c := range [][2]string{{"monday", ""}, {"small-day", "rapl"}} {
		if _, err := Day(c[0], 1, c[1]); err == nil {
			t.Errorf("%q was drawn", c)
		}
	}
}
