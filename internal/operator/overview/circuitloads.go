package overview

import (
	"fmt"
	"strings"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// troubledIn returns the circuits of a load's table whose meters are doubted, and those that have lost a feed.
func troubledIn(l *state.Load) (doubted, lost []string) {
	for i := range l.Table {
		if line := &l.Table[i]; line.Doubted {
			doubted = append(doubted, line.Circuit)
		}
		if line := &l.Table[i]; line.Lost {
			lost = append(lost, line.Circuit)
		}
	}
	return doubted, lost
}

// warnOfTable gives one warning of each kind, however many circuits have the trouble.
func (s *Summary) warnOfTable(w *warning.List, l *state.Load) {
	if l.Silent(s.Schedule.Window) {
		w.Add(warning.LoadSilent, "no reader has sent load %s since %s, so the meters of its %d circuits count at their fallbacks, and their feeds as lost",
			l.Name, calendar.Format(inZone(l.Read, "")), len(l.Table))
		return
	}
	doubted, lost := troubledIn(l)
	if len(doubted) > 0 {
		w.Add(warning.LoadSilent, "the meters of circuits %s are not believed, so their other loads count at their fallbacks: the reader's log says why", briefList(doubted))
	}
	if len(lost) > 0 {
		w.Add(warning.FeedLost, "a feed of circuits %s is lost or cannot be read, so they are held to what one feed carries: `wattlease meter check` says which", briefList(lost))
	}
}

// describeDerating begins with a space, unless it is empty.
func describeDerating(d state.Derating) string {
	var causes []string
	if d.Alone != 0 {
		causes = append(causes, fmt.Sprintf("its one feed carries %v", d.Alone))
	}
	if d.Load != 0 {
		causes = append(causes, fmt.Sprintf("its meter takes off %v", d.Load))
	}
	if len(causes) == 0 {
		return ""
	}
	return " (" + strings.Join(causes, ", and ") + ")"
}
