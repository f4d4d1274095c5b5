package apiserver

import (
	"testing"
	"time"
)

func TestARootAnswersForTheTermsBeforeTheOneThatAsks(t *testing.T) {
	var l led
	if l.ago(1) != 0 {
		t.Error("a new root knows of a leader")
	}
	l.note(0, time.Now().Add(-3*time.Hour)) // from its disk
	l.note(7, time.Now().Add(-2*time.Hour))
	l.note(7, time.Now().Add(-time.Hour))
	if own, next := l.ago(7).Round(time.Hour), l.ago(8).Round(time.Hour); own != 3*time.Hour || next != time.Hour {
		t.Errorf("before its own term %v, and before the next %v", own, next)
	}
}

func TestAnOutageIsTheShortestThatAnyRootKnows(t *testing.T) {
	for _, c := range []struct {
		gaps []time.Duration
		want time.Duration
	}{
		{[]time.Duration{0, 0, 0}, 0}, // a new cluster
		{[]time.Duration{time.Hour, 0, time.Minute}, time.Minute},
		{[]time.Duration{time.Hour, time.Second, 0}, 0}, // only the new leader was away
	} {
		if got := outage(c.gaps...); got != c.want {
			t.Errorf("got %v, want %v", got, c.want)
		}
	}
}
