package manager

import (
	"testing"
	"time"
)

func TestAnAgentIsTakenForAnOlderOneOnlyAfterItsStart(t *testing.T) {
	d := newDesk()
	if d.report(); d.now < d.olderAgentsUntil {
		t.Error("one that has just started is")
	}
	d.wait(1500 * time.Millisecond)
	if d.report(); d.now >= d.olderAgentsUntil {
		t.Error("one that goes on telling only its draw is not")
	}
}
