package state

import (
	"testing"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

func TestAJobThatOnlyAFileHadGoesOnFromTheRestore(t *testing.T) {
	d := newDated(t)
	d.restoreAt(60)
	copied := billing.Record{Label: billing.Label{Key: billing.Key{ID: "7", Started: atSecond(10)}}, Nodes: 4, Lasted: 20_000, Sums: billing.Sums{Had: 80_000}}
	d.Apply(d.Revision-d.Base+1, Command{Bills: &billing.Entry{Inherited: []billing.Inheritance{{Record: copied, Epoch: 1, On: ranges.Of(1, 2, 3, 4)}}}})
	d.list(90, "running", 10, 0, 0)
	d.want("10-30 60-")
}
