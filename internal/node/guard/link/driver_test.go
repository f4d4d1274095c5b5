package link

import (
	"encoding/json"
	"net"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

func TestAPartCountsAsIdleUnlessTheGuardSaysOtherwise(t *testing.T) {
	hardware := datasheet.Sheet{Range: datasheet.Range{Min: 100, Max: 300}, Device: datasheet.Ideal}.Described(1)
	for name, c := range map[string]struct {
		reading any
		idle    bool
	}{
		"it does not say": {json.RawMessage(`{"At": 1}`), true},
		"all are held":    {device.Reading{At: 1}, false},
		"one is not held": {device.Reading{At: 1, Slack: true}, true},
	} {
		near, far := net.Pipe()
		go func() { _ = (&Conn{Conn: far}).Send(map[string]any{"Hardware": hardware, "Reading": c.reading}) }()
		d, err := Connect(t.Context(), near)
		if err != nil {
			t.Fatal(err)
		}
		if r, err := d.Sample(t.Context()); err != nil || r.Slack != c.idle {
			t.Errorf("%s, and the reading is %+v: %v", name, r, err)
		}
		d.Close()
	}
}
