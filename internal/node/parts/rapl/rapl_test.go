package rapl

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/testutil/fakesys"
)

func onePackage(t *testing.T, change fakesys.Files) (fakesys.Tree, string, parts.Part) {
	tree := fakesys.New(t)
	dir := tree.Zone("intel-rapl:0", "package-0", 350, "long_term", "short_term", "peak_power")
	tree.Put(dir, change)
	found, err := Find(tree.Root)
	if err != nil || len(found) != 1 {
		t.Fatal(found, err)
	}
	return tree, dir, parts.Checked(found[0], parts.Writable)
}

func TestAWriteSetsBothLimitsAndTurnsThemOn(t *testing.T) {
	tree, dir, part := onePackage(t, fakesys.Files{"enabled": 0})
	if err := part.Set(200); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"constraint_0_power_limit_uw": "200000000", "constraint_1_power_limit_uw": "200000000", "constraint_2_power_limit_uw": "350000000", "enabled": "1",
	} {
		if got := tree.Get(dir, name); got != want {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}

func TestTheLimitIsTheMostThatMayBeDrawn(t *testing.T) {
	for want, change := range map[power.Watts]fakesys.Files{
		parts.Uncapped: {"enabled": 0},
		351:            {"constraint_0_power_limit_uw": 350_125_000},
		420:            {"constraint_1_power_limit_uw": 420_000_000},
		350:            {"constraint_2_power_limit_uw": 700_000_000},
	} {
		_, _, part := onePackage(t, change)
		if got, err := part.Limit(); got != want || err != nil {
			t.Errorf("with %v the limit is %v, %v", change, got, err)
		}
	}
}

func TestAWriteFailsIfAnyAttributeRefusesIt(t *testing.T) {
	for _, name := range []string{"constraint_0_power_limit_uw", "constraint_1_power_limit_uw", "enabled"} {
		tree, dir, part := onePackage(t, nil)
		if err := os.Remove(filepath.Join(tree.Root, dir, name)); err != nil {
			t.Fatal(err)
		}
		if part.Set(200) == nil {
			t.Errorf("a write succeeded without %s", name)
		}
	}
}

func TestALongTimeWindowLengthensSettle(t *testing.T) {
	for want, short := range map[time.Duration]int{time.Second: 2440, 16 * time.Second: 8_000_000} {
		_, _, part := onePackage(t, fakesys.Files{"constraint_0_time_window_us": 28_000_000, "constraint_1_time_window_us": short})
		if got := part.Describe().Settle; got != want {
			t.Errorf("with a short-term window of %d µs, settle is %v", short, got)
		}
	}
}

func TestDrawAndEnergyAreRightWhileTheCounterWraps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span, step = 262143328850, 30_000_000
		energy := span - 15*step
		tree, dir, part := onePackage(t, fakesys.Files{"energy_uj": energy})
		time.Sleep(900 * time.Millisecond)
		energy += 9 * step
		for i := range 20 {
			time.Sleep(100 * time.Millisecond)
			energy = (energy + step) % span
			tree.Put(dir, fakesys.Files{"energy_uj": energy})
			if r, err := part.Sense(); r.Draw != 300 || r.Joules != float64(300+30*i) || err != nil {
				t.Fatalf("at %d µJ the reading is %v, %v", energy, r, err)
			}
		}
	})
}

func TestThePeakCoversTheShortTermLimit(t *testing.T) {
	for want, change := range map[power.Watts]fakesys.Files{
		500: {"constraint_1_power_limit_uw": 500_000_000},
		764: {"constraint_1_max_power_uw": 764_000_000},
		420: {"constraint_1_power_limit_uw": 175_000_000, "constraint_1_max_power_uw": 0, "constraint_2_power_limit_uw": 900_000_000},
	} {
		if _, _, part := onePackage(t, change); part.Describe().Peak() != want || part.Describe().Max != 350 {
			t.Errorf("with %v it is rated %+v", change, part.Describe().Rating)
		}
	}
}

func TestALimitThatAnotherProgramLowersShows(t *testing.T) {
	tree, dir, part := onePackage(t, nil)
	if err := part.Set(300); err != nil {
		t.Fatal(err)
	}
	tree.Put(dir, fakesys.Files{"constraint_0_power_limit_uw": 100_000_000})
	if limit, err := part.Limit(); limit != 300 || !errors.Is(err, parts.ErrUndercut) {
		t.Errorf("the limit is %v, %v", limit, err)
	}
}
