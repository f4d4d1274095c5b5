package root

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestEveryAnnouncementOfAWholeMachineGetsIntoOneSmallEntry(t *testing.T) {
	const enclaves, size = 100, 500
	var as announcements
	for range 2 { // each agent repeats itself
		for i := range enclaves * size {
			as.enqueue(fmt.Sprint(i%enclaves), state.Announcement{Node: fmt.Sprint(i%enclaves, "/", i)})
		}
	}
	heard, rosters := map[string]int{}, 0
	for len(as.enclaves) > 0 {
		entry := state.Update{Heard: as.drain(as.due())}
		if count := len(entry.Announcements()); count == 0 || count > maxAnnouncements {
			t.Fatalf("an entry has %d announcements", count)
		}
		touched := map[string]bool{}
		for _, a := range entry.Announcements() {
			enclave, _, _ := strings.Cut(a.Node, "/")
			touched[enclave] = true
			heard[a.Node]++
		}
		rosters += len(touched)
	}
	if len(heard) != enclaves*size || slices.Max(slices.Collect(maps.Values(heard))) != 1 || rosters > 2*enclaves {
		t.Errorf("%d nodes were heard, for %d rosters", len(heard), rosters)
	}
}

func TestAStrayThatAnswersTheWordToFallIsNotToldAgainAtOnce(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	stray := wire.Announce{Node: "n1", Run: 2, Floor: 1200, Kept: 3000, Hardware: datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}}
	for range 2 {
		d.waitWithManager(time.Second)
		d.Receive(d.now, otherAddr, &stray)
	}
	if !d.probe.Fall {
		t.Fatalf("the last probe is %+v", d.probe)
	}
	stray.Echo, d.probe = d.probe.Echo, wire.Probe{}
	if d.Receive(d.now, otherAddr, &stray); d.probe != (wire.Probe{}) {
		t.Errorf("its answer is answered with %+v", d.probe)
	}
}

func TestAStraysKeptSettingIsFreedOnlyByALaterWordOfTheSameRun(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	hardware := datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}
	for _, c := range []struct {
		run            uint64
		at             clock.Time
		kept, reserved power.Watts
	}{{2, 20, 3000, 3000}, {2, 10, 0, 3000}, {1, 30, 0, 3000}, {2, 30, 0, 1200}} {
		d.Receive(d.now, otherAddr, &wire.Announce{Node: "gone", Run: c.run, Clock: c.at, Floor: 1200, Kept: c.kept, Hardware: hardware})
		if d.wait(time.Second); d.state.StraysOf("gone")[0].Floor != c.reserved {
			t.Errorf("after %+v, the stray is %+v", c, d.state.StraysOf("gone"))
		}
	}
}

func TestAStraysReserveFollowsItsFallHoweverThatIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		kept []power.Watts
		gap  time.Duration
	}{
		"before its reserve is saved": {[]power.Watts{3000, 0}, 0},
		"in two steps":                {[]power.Watts{3000, 2500, 0}, time.Second},
		"to a floor that it keeps":    {[]power.Watts{3000, 1200}, time.Second},
	} {
		d := newDesk(datasheet.Ideal)
		m := wire.Announce{Node: "gone", Run: 2, Floor: 1200, Hardware: datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}}
		for _, m.Kept = range c.kept {
			m.Clock++
			if d.Receive(d.now, otherAddr, &m); c.gap > 0 {
				d.wait(c.gap)
			}
		}
		d.wait(time.Second)
		m.Clock++
		d.Receive(d.now, otherAddr, &m)
		if d.wait(time.Second); d.state.StraysOf("gone")[0].Floor != 1200 {
			t.Errorf("after a fall %s, the stray is %+v", name, d.state.StraysOf("gone"))
		}
	}
}

func TestANodeThatRebootsIntoWatchingCountsAsUncappedBeforeItsLeasePassesOn(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.waitWithManager(time.Second)
	hardware := datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}
	hardware.Mode = datasheet.Watch
	for range 2 {
		d.Receive(d.now, agentAddr, &wire.Announce{Node: "n1", Run: 2, Floor: 1200, Hardware: hardware})
		d.waitWithManager(time.Second / 2)
	}
	if n := d.state.Node("n1"); n.Successor == nil || n.Overdraw != hardware.Max {
		t.Errorf("while its lease passes on, the node is %+v", n)
	}
}
