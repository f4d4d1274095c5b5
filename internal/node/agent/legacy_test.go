package agent

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

// restart replaces the agent, which is down for 100 ms.
func (m *metered) restart() {
	left := m.bequeath().encode()
	m.paused = true
	m.draw(1000, 100)
	m.tallies, m.paused = newTallies(m.clock), false
	m.legacy = decodeLegacy(left)
}

func TestAnAgentAnswersForThoseThatStoppedBeforeIt(t *testing.T) {
	m := newMetered()
	for range 2 {
		m.draw(3000, 2000)
		m.restart()
	}
	m.draw(2000, 2000)
	wantTally(t, m.ask(0, 7200, 0), 7000, 17_000)
	if got := m.ask(1000, 3000, 0); got.Draws[0] != 3000 {
		t.Errorf("the draws are %v", got.Draws)
	}
	var report wire.Report
	m.asked = []wire.Span{{From: leadersZero, Until: leadersZero + 7000}}
	if m.fill(&report); report.Recalls != leadersZero {
		t.Errorf("its report recalls the time from %d", report.Recalls)
	}
}

func TestAnotherEpochsPastIsNotUsed(t *testing.T) {
	m := newMetered()
	m.restart()
	m.epoch++
	m.draw(2000, 2000)
	wantTally(t, m.ask(0, 3100, 0), 2000, 4000)
}
