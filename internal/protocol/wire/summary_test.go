package wire

import (
	"sync"
	"testing"

	"wattlease/internal/base/power"

	"wattlease/internal/protocol/water"
)

func TestASummaryCarriesTenYearsOfDips(t *testing.T) {
	const seconds, nodes = 10 * 366 * 24 * 3600, 250_000
	const sum = 3 * power.Kilowatt * nodes * seconds
	sent := Summary{Fallen: sum, Shed: sum, Uncovered: sum, Unheard: Unheard{Fallen: sum, Uncovered: sum}}
	got, err := new(Decoder).Decode(new(Encoder).Append(nil, &sent))
	if read, ok := got.(*Summary); err != nil || !ok || read.Shed != sum || read.Unheard != sent.Unheard {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A root sends curves that other goroutines read meanwhile. This fails only under the race detector.
func TestEncodingACurveOnlyReadsIt(t *testing.T) {
	shared := new(water.Curve)
	var encoders sync.WaitGroup
	for range 2 {
		encoders.Go(func() { new(Encoder).Append(nil, &Summary{Uses: []Use{{Wants: shared}}}) })
	}
	encoders.Wait()
}
