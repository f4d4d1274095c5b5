package rootd

import (
	"testing"

	"wattlease/internal/root/consensus"
)

func TestALowDiskHoldsJobsUpOnlyIfTheOtherRootsAreNoMajority(t *testing.T) {
	states := map[rune]consensus.Member{
		's': {Role: consensus.Voter, Phase: consensus.Trusted},
		'l': {Role: consensus.Voter, Phase: consensus.Trusted, DiskLow: true},
		'd': {Role: consensus.Voter, Phase: consensus.Missing},
	}
	for roots, want := range map[string]bool{"sss": false, "ssd": false, "ssl": false, "sssll": false, "sld": true, "sll": true, "ssll": true, "l": true} {
		var members []consensus.Member
		for _, state := range roots {
			members = append(members, states[state])
		}
		if got := needsLowDisk(members); got != want {
			t.Errorf("with sound, low and dead roots %q, it is %v", roots, got)
		}
	}
}
