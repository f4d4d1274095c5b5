package lease

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

func TestTermsKeepThePromisesOnASlowDevice(t *testing.T) {
	if slow := NodeTerm * 100 / 95; slow > 3*time.Second {
		t.Errorf("a grant may last %v", slow)
	}
	if slow := RootTerm * 100 / 95; slow > 5*time.Second {
		t.Errorf("a lowering may take %v", slow)
	}
	if waited, lasted := Stretch(RootTerm)*100/105, RootTerm*100/95; waited < lasted {
		t.Errorf("a fast parent waits %v for a lease that lasts %v", waited, lasted)
	}
}

func TestAnchorsConfirmOnlyWhatWasHeardBeforeTheQuestion(t *testing.T) {
	var a Anchors[string]
	a.Hear("first", 5, 3)
	if got, ok := a.Confirmed(4); ok {
		t.Fatalf("%q is confirmed by a question asked before it", got)
	}
	a.Hear("second", 6, 4)
	a.Hear("third", 7, 4)
	if got, _ := a.Confirmed(6); got != "second" {
		t.Fatalf("confirmed %q, want the last that was heard before the question", got)
	}
	if got, _ := a.Confirmed(7); got != "third" || a.Newest() != "third" {
		t.Fatalf("confirmed %q, want the newest", got)
	}
}

func TestAnchorsAreNotOutrunByReadingsThatComeFasterThanAnswers(t *testing.T) {
	const lag = 5 * maxWaiting
	var a Anchors[uint64]
	for question := uint64(lag); question < 20*lag; question++ {
		a.Hear(question, question, question-lag)
		got, ok := a.Confirmed(question - lag)
		if got > question-lag || question >= 2*lag && (!ok || got+2*lag < question) || len(a.waiting) > maxWaiting {
			t.Fatalf("at question %d, reading %d is confirmed and %d wait", question, got, len(a.waiting))
		}
	}
}

func TestWaitsOnAFastClockOutlastSettling(t *testing.T) {
	for _, settle := range []time.Duration{time.Millisecond, 100 * time.Millisecond, datasheet.MaxSettle} {
		if waited := Settling(settle) * 100 / 105; waited < settle {
			t.Errorf("an agent waits %v for a device that takes %v", waited, settle)
		}
		// The agent's own wait is on its clock, which may be slow.
		if waited, needed := Aftermath(settle)*100/105, Settling(settle)*100/95; waited < needed-time.Microsecond {
			t.Errorf("a parent waits %v for an agent that takes %v", waited, needed)
		}
	}
}
