package lease

import (
	"testing"
	"time"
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
	if got, _ := a.Confirmed(6); got != "first" {
		t.Fatalf("confirmed %q, want the oldest that was waiting", got)
	}
	if got, _ := a.Confirmed(7); got != "third" || a.Newest() != "third" {
		t.Fatalf("confirmed %q, want the newest", got)
	}
}
