package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
)

// Its guard may hang, so that neither the floor is written nor the agent is told that a raise has reached some parts.
func TestARealNodeHoldsALeaseThatHasRunOutUntilItsWatchdogHasFired(t *testing.T) {
	for name, slow := range map[string]bool{"it landed": false, "it never landed": true} {
		b := newBench()
		b.hardware.Watchdog, b.slow = datasheet.MaxWatchdog, slow
		b.restart()
		b.call(5)
		b.grant(7, 5, 1, 1900)
		b.wait(time.Second)
		b.slow = true
		b.grant(7, 5, 2, 0)
		b.wait(lease.NodeTerm - time.Second + datasheet.MaxWatchdog)
		if b.call(5); b.last().Holding != 1900 {
			t.Errorf("%s: it holds %v", name, b.last().Holding)
		}
		b.wait(200 * time.Millisecond)
		if b.call(5); b.last().Holding != 0 {
			t.Errorf("%s: it holds %v after the timeout", name, b.last().Holding)
		}
	}
}
