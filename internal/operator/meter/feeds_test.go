package meter_test

import (
	"math"
	"testing"

	"wattlease/internal/operator/meter"
)

func TestAFeedThatGivesNoTrueNumberIsLost(t *testing.T) {
	feeds := meter.Feeds{LostUnder: 180}
	for value, live := range map[float64]bool{230: true, 100: false, math.Inf(1): false, math.MaxFloat32: false, math.MaxUint32: false, math.MaxUint16: false} {
		if err := feeds.Check(0, []meter.Value{{Watts: value}}); (err == nil) != live {
			t.Errorf("%g gives %v", value, err)
		}
	}
}
