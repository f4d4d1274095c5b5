package measure

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/rapl"
	"wattlease/internal/testutil/fakesys"
)

// processor plays a package of 175 to 350 W, limited to 320 W, behind a tree of files.
type processor struct {
	demand, idle int // it never draws less than idle
	lag          time.Duration
	patience     time.Duration // after which the measuring is interrupted
}

func (c processor) measure(t *testing.T) (result Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		const tick, limitFile = 20 * time.Millisecond, "constraint_0_power_limit_uw"
		tree := fakesys.New(t)
		dir := tree.Zone("intel-rapl:0", "package-0", 350, "long_term")
		tree.Put(dir, fakesys.Files{limitFile: 320_000_000})
		found, failure := rapl.Find(tree.Root)
		if failure != nil {
			t.Fatal(failure)
		}
		go func() {
			var limits []int
			time.Sleep(tick / 2) // so that it never acts at the same instant as the measuring
			for energy := 0; t.Context().Err() == nil; time.Sleep(tick) {
				limit, _ := strconv.Atoi(tree.Get(dir, limitFile))
				if limits = append(limits, limit/1e6); limit > 320e6 {
					t.Errorf("the limit was raised to %d µW", limit)
				}
				obeyed := limits[max(len(limits)-1-int(c.lag/tick), 0)]
				energy += max(min(c.demand, obeyed), c.idle) * int(tick.Microseconds())
				tree.Put(dir, fakesys.Files{"energy_uj": energy})
			}
		}()
		t.Cleanup(func() { time.Sleep(tick) })
		ctx, cancel := context.WithTimeout(t.Context(), c.patience)
		defer cancel()
		result, err = Part(ctx, parts.Checked(found[0], parts.Writable))
		if got := tree.Get(dir, limitFile); got != "320000000" {
			t.Errorf("the limit was left at %s", got)
		}
	})
	return result, err
}

func TestSettleIsToldApartFromTheSensorsWindow(t *testing.T) {
	for _, lag := range []time.Duration{0, 340 * time.Millisecond, 900 * time.Millisecond} {
		got, err := processor{demand: 300, lag: lag, patience: time.Hour}.measure(t)
		if err != nil || got.Settle < lag-10*time.Millisecond || got.Settle > lag+100*time.Millisecond {
			t.Errorf("a settle of %v was measured as %v, %v", lag, got.Settle, err)
		}
	}
}

func TestWhatCannotBeMeasuredSaysWhyAndIsPutBack(t *testing.T) {
	for want, c := range map[string]processor{
		"under a steady load": {demand: 190, patience: time.Hour},
		"still draws 220W":    {demand: 300, idle: 220, patience: time.Hour},
		"deadline exceeded":   {demand: 300, patience: 2550 * time.Millisecond},
	} {
		if _, err := c.measure(t); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
