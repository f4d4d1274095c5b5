package lab

import (
	"context"
	"path/filepath"
	"testing"

	"wattlease/internal/testutil/poll"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func TestAnInterruptedLabShowsThatItLivesUntilItsProcessesAreDead(t *testing.T) {
	s := &scenario.Scenario{Machine: scenario.NewMachine(64, 150_000)}
	r := &run{layout: player.Layout(&s.Machine), record: t.TempDir(), fail: func(err error) { t.Error(err) }}
	release, err := r.layout.ClaimLoopback()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	r.groups = []*group{{}}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	p, err := r.startPulse(ctx, &part.Info{})
	if err != nil {
		t.Fatal(err)
	}
	defer p.stop()
	interrupt()
	later := fault.True.Now().Add(2 * part.Beat)
	beatsOn := poll.Until(func() bool {
		pulses, _ := record.ReadLog[part.Pulse](filepath.Join(r.record, part.PulseFile))
		return len(pulses) > 0 && pulses[len(pulses)-1].At > later
	})
	if !beatsOn {
		t.Error("the beats ended with the interruption")
	}
}
