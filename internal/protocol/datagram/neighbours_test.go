package datagram

import (
	"os"
	"testing"

	"wattlease/internal/testutil/netns"
)

func TestANeighbourTableIsTooSmallUntilItIsRaised(t *testing.T) {
	var w neighbourWatch
	for _, step := range []struct {
		what     string
		table    neighbourTable
		tooSmall uint64
	}{
		{"it overflowed before this process started", neighbourTable{500, 1024, 7}, 0},
		{"it overflows between two readings", neighbourTable{500, 1024, 8}, 1024},
		{"it empties", neighbourTable{3, 1024, 8}, 1024},
		{"it overflows once more and is raised", neighbourTable{1024, 2048, 9}, 0},
		{"it is nearly full", neighbourTable{1536, 2048, 9}, 2048},
		{"it is lowered", neighbourTable{3, 1024, 9}, 2048},
	} {
		if w.observe(step.table); w.tooSmall != step.tooSmall {
			t.Errorf("%s: got %d, want %d", step.what, w.tooSmall, step.tooSmall)
		}
	}
}

func TestOverflowsAreSummedAndEntriesAreNot(t *testing.T) {
	table, err := readNeighbourTable(netns.ProcWithFullNeighbourTable(t), "ipv4", "arp_cache")
	if table != (neighbourTable{entries: 1024, limit: 1024, overflows: 17}) {
		t.Errorf("read %+v, %v", table, err)
	}
}

func TestThisKernelsNeighbourTableCanBeRead(t *testing.T) {
	if _, err := os.Stat("/proc/net/stat/arp_cache"); err != nil {
		t.Skip("this network namespace is not shown the table")
	}
	if table, err := readNeighbourTable(ProcDir, "ipv4", "arp_cache"); err != nil || table.limit == 0 {
		t.Errorf("read %+v, %v", table, err)
	}
}
