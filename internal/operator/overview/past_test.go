package overview

import (
	"testing"

	"wattlease/internal/root/billing"
)

func TestALongGapAfterAGuessedEndDoesNotHideTheEnergy(t *testing.T) {
	if row := usageRow("", billing.Sums{Runs: 1, Joules: 500, Had: 1000, Gap: 9000}, 0, 0); row.EnergyJ == nil || *row.EnergyJ != 500 {
		t.Errorf("the row is %+v", row)
	}
}
