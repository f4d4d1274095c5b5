package wire

import (
	"encoding/hex"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

func machine(guard datasheet.Guard) datasheet.Hardware {
	inband, _ := datasheet.Named("inband")
	return datasheet.Hardware{ID: 7, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: inband}, Guard: guard}
}

// The figures were printed by the release before guards.
func TestAMachineWithNoGuardIsDescribedAsBefore(t *testing.T) {
	h := machine(datasheet.Guard{})
	h.Boot = 2000
	if h.Key() != 3516898430 {
		t.Errorf("its key is %d", h.Key())
	}
	const before = "01026e31000007b0099c1880dac40980c2d72f80c2d72f80c2d72ffba8b8bd94dc9ec23ffcd3c697ddc998b03fb0090176"
	if got := hex.EncodeToString(encode(&Announce{Node: "n1", Hardware: h, Floor: 1200, Version: "v"})); got != before {
		t.Errorf("its announcement is %s", got)
	}
}

// An older reader knows neither the flag that marks a real node nor the fields that follow.
func TestAnOlderRootCannotServeARealNode(t *testing.T) {
	for _, guard := range []datasheet.Guard{{Watchdog: time.Second}, {Shadow: true}} {
		h := machine(guard)
		if h.Key() == machine(datasheet.Guard{}).Key() {
			t.Errorf("%+v does not change the key", guard)
		}
		data := encode(&Announce{Node: "n", Hardware: h})
		data[4] &^= 1 << 2 // the flags follow the kind, the name and the serial
		m, err := new(Decoder).Decode(data)
		if err != nil {
			t.Fatal(err)
		}
		if seen := m.(*Announce).Hardware; seen != h.BeforeGuards() || seen.Check() == nil {
			t.Errorf("an older root reads %+v", seen)
		}
	}
}
