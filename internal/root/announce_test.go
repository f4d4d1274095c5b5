package root

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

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
