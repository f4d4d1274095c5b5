package cli

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

func TestARestoreTakesItsBackupsCapThoughALoadHadPassedThat(t *testing.T) {
	backup := state.New()
	backup.Cap, backup.Schedule.Loaded = 1000, 1200
	for named, fits := range map[power.Watts]bool{1000: true, 999: false} {
		if err := checkNamedCap(named, backup); (err == nil) != fits {
			t.Errorf("%v: %v", named, err)
		}
	}
}
