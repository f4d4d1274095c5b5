package overview

import (
	"fmt"
	"strings"

	"wattlease/internal/base/calendar"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func absentCircuits(s *state.State) map[string]bool {
	absent := map[string]bool{}
	for _, l := range s.Schedule.Loads {
		for i := range l.Table {
			if name := l.Table[i].Circuit; s.Circuit(name) == nil {
				absent[name] = true
			}
		}
	}
	return absent
}

// troubledIn returns the lines of a load's table that have no circuit, the others whose meters are doubted, and those that have lost a feed.
func (s *Summary) troubledIn(l *state.Load) (absent, doubted, lost []string) {
	for i := range l.Table {
		line := &l.Table[i]
		if s.absent[line.Circuit] {
			absent = append(absent, line.Circuit)
			continue
		}
		if line.Doubted {
			doubted = append(doubted, line.Circuit)
		}
		if line.Lost {
			lost = append(lost, line.Circuit)
		}
	}
	return absent, doubted, lost
}

// addTable adds what the other loads in a load's table draw to the sums of their circuits, which may be nil.
func addTable(sums map[string]wire.Sum, l *state.Load, silent bool) map[string]wire.Sum {
	if sums == nil && len(l.Table) > 0 {
		sums = make(map[string]wire.Sum, len(l.Table))
	}
	for i := range l.Table {
		sum := sums[l.Table[i].Circuit]
		if watts, read := l.Table[i].Drawn(silent); read {
			sum.Measured += watts
		} else {
			sum.Unmeasured += watts
		}
		sums[l.Table[i].Circuit] = sum
	}
	return sums
}

// warnOfTable gives one warning of each kind, however many circuits have the trouble.
func (s *Summary) warnOfTable(w *warning.List, l *state.Load) {
	if l.Silent(s.Schedule.Window) {
		w.Add(warning.LoadSilent, "no reader has sent load %s since %s, so the meters of its %d circuits count at their fallbacks, and their feeds as lost: "+
			"start its reader, or say `wattlease load remove %[1]s` if no file lists them any more",
			l.Name, calendar.Format(inZone(l.Read, "")), len(l.Table))
		return
	}
	absent, doubted, lost := s.troubledIn(l)
	if len(absent) > 0 {
		w.Add(warning.LoadSilent, "load %s has meters or feeds for circuits %s, which do not exist, so those hold nothing back: "+
			"add the circuits, or mend the file of meters and restart its readers", l.Name, briefList(absent))
	}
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
