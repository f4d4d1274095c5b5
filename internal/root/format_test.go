package root

import (
	"testing"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/root/state"
)

func TestTheFormatRisesOnlyOnceEveryRootKnowsIt(t *testing.T) {
	d, shared := &desk{now: 1e9}, 0
	genesis := state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}
	d.Root = New(Config{Genesis: func() state.Genesis { return genesis }, SharedFormat: func() int { return shared }}, d, d)
	d.Lead(0)
	for _, step := range []struct{ shared, want int }{{0, 2}, {2, 2}, {3, 3}, {0, 3}} {
		shared = step.shared
		for range 3 {
			d.step()
			for _, entry := range d.proposed {
				// This is how a root of format 2 reads an entry.
				if err := cbor.Unmarshal(entry, new(state.Command)); (err == nil) != (step.want == 2) {
					t.Errorf("an older root reads an entry of format %d with the error %v", step.want, err)
				}
			}
			d.commit()
		}
		stored := mustRead(state.Restore(d.Snapshot()()))
		if d.state.Format() != step.want || stored.Format() != step.want {
			t.Errorf("roots that share format %d use %d and store %d, want %d", shared, d.state.Format(), stored.Format(), step.want)
		}
	}
}
