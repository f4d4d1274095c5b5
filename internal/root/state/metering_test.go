package state

import (
	"testing"

	"wattlease/internal/base/power"
)

func TestACapLeavesRoomForTheFallbackOfAReadersLoadAlone(t *testing.T) {
	for byReader, refusal := range map[bool]Code{false: "", true: UnderFloors} {
		a := newAsked(t)
		load := sentAt(0, 0, termsOf(30, 200))
		load.Meter.ByReader = byReader
		a.ask(load, "")
		a = a.restored()
		a.ask(Request{Kind: SetCap, Watts: a.Floors() + 200*power.Kilowatt}, "")
		a.ask(Request{Kind: SetCap, Watts: a.Floors() + 199*power.Kilowatt}, refusal)
	}
}
