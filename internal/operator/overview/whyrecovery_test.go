package overview

import "testing"

// A new leader has yet to hear the managers, but a manager's answer would free no node during a recovery.
func TestARecoveryIsTheCauseThoughNoManagerAnswers(t *testing.T) {
	d := machine(1, 10)
	d.enclaves[0].Answering = false
	if code := d.limitCode(&d.members[0]); code != "no_manager" {
		t.Errorf("with no recovery, the cause is %s", code)
	}
	d.Recovering = true
	if code := d.limitCode(&d.members[0]); code != "hold_off" {
		t.Errorf("in a recovery, the cause is %s", code)
	}
}

func TestARecoveryIsTheCauseThoughNoThrottlingIsSeen(t *testing.T) {
	d := crowded("1", "2", "3")
	m := &d.members[0]
	d.Recovering, m.Setting, m.Want, m.Throttled = true, m.floor, m.floor+6, false
	if code := d.limitCode(m); code != "hold_off" {
		t.Errorf("the cause is %s", code)
	}
}
