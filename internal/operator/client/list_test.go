package client

import (
	"testing"

	"wattlease/internal/operator/api"
)

func TestARootThatIsShutOutIsListedAsOfAnotherVersionWhateverItSays(t *testing.T) {
	seen := []api.Root{{ID: 1, State: api.RootLeader}, {ID: 2, State: api.RootOtherVersion}}
	for _, state := range []string{api.RootFollower, api.RootRecovering} {
		probes := []Probe{{Root: seen[0], Health: api.Health{Root: 1, Ready: true, Roots: seen}}, {Root: api.Root{ID: 2, State: state}}}
		if got := listRoots(probes)[1]; got.State != api.RootOtherVersion {
			t.Errorf("one that says %s is %+v", state, got)
		}
	}
}
