package placement

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

type awaiting struct {
	Source
	awaits bool
}

func (a awaiting) AwaitsNodes() bool { return a.awaits }

func TestOnlyAnEnclaveThatRunsSmoothlyIsMovedForBalance(t *testing.T) {
	const now = clock.Time(time.Minute)
	for name, test := range map[string]struct {
		status          Status
		awaits, movable bool
	}{
		"all answer":                   {Status{Reporting: true, Members: 2, Answering: 2, LastStuck: now}, false, true},
		"a node leaves, or may be off": {Status{Reporting: true, Members: 2, Answering: 2}, true, false},
		"its manager is not heard":     {Status{Members: 2, Answering: 2}, false, false},
		"watts are stuck":              {Status{Reporting: true, Members: 2, Answering: 2, Stuck: true}, false, false},
		"they were just now":           {Status{Reporting: true, Members: 2, Answering: 1, LastStuck: now}, false, false},
		"they were long ago":           {Status{Reporting: true, Members: 2, Answering: 1}, false, true},
	} {
		e := Enclave{source: awaiting{awaits: test.awaits}, status: test.status}
		if new(Placer).relieves(now, &e, &manager{load: 2}, &manager{up: true}) != test.movable {
			t.Errorf("%s: movable is %v", name, !test.movable)
		}
	}
}
