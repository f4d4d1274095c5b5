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

// A root sends curves that other goroutines read meanwhile. Only the race detector sees a write of the same values.
func TestEncodingACurveOnlyReadsIt(t *testing.T) {
	shared := new(water.Curve)
	var encoders sync.WaitGroup
	var sent [2]string
	for i := range sent {
		encoders.Go(func() { sent[i] = string(new(Encoder).Append(nil, &Summary{Uses: []Use{{Wants: shared}}})) })
	}
	if encoders.Wait(); sent[0] != sent[1] {
		t.Errorf("one curve was sent as %q and as %q", sent[0], sent[1])
	}
}
