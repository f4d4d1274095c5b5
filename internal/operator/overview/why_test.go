package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

func TestClippedPeaksAreBlamedOnTheCapWhileItBindsAnything(t *testing.T) {
	for _, c := range []struct {
		level      water.Level
		clipped    bool
		code, text string
	}{
		{water.TierNormal + 0.5, true, "cap", "nodes get at most about"},
		{water.TierLow + 0.5, true, "cap", "throttled at its peaks"},
		{water.TierPeak + 0.5, true, "cap", "throttled at its peaks"},
		{water.TierSpare + 0.5, true, "catching_up", "on their way"},
		{water.TierLow + 0.5, false, "catching_up", "on their way"},
	} {
		d := machine(1, 10)
		d.Finish(nil)
		d.Cap, d.view.Level = 20_000, c.level
		m := &d.members[0]
		m.limits, m.Reading = datasheet.Range{Min: 1200, Max: 3100}, wire.Reading{Setting: 2500, Want: 2400, Answering: true, Throttled: true, Clipped: c.clipped}
		if l := d.limitOf(m); l.code != c.code || !strings.Contains(d.explain(l), c.text) {
			t.Errorf("%+v gives %s: %s", c, l.code, d.explain(l))
		}
	}
}
