package joblog

import (
	"reflect"
	"testing"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestTimeUnderTheCeilingIsBlamedOnWhatLoweredItMost(t *testing.T) {
	loads := []state.Load{{Name: "lights", Watts: 5000}, {Name: "pumps", Watts: 25_000}}
	for _, c := range []struct {
		machine state.Machine
		want    Hold
	}{
		{state.Machine{Cap: 200_000}, Hold{Code: "cap"}},
		{state.Machine{Cap: 200_000, Schedule: state.Schedule{Loads: loads, Loaded: 30_000}}, Hold{Code: "load", Name: "pumps"}},
		{state.Machine{Cap: 200_000, Schedule: state.Schedule{Loads: loads, Loaded: 30_000, Lowest: 190_000, Binding: "dr"}}, Hold{Code: "load", Name: "pumps"}},
		{state.Machine{Cap: 200_000, Schedule: state.Schedule{Loads: loads, Loaded: 30_000, Lowest: 150_000, Binding: "dr"}}, Hold{Code: "limit", Name: "dr"}},
		{state.Machine{Cap: 200_000, Unconfirmed: state.Unconfirmed{Machines: true}}, Hold{Code: "hold_off"}},
		{state.Machine{Cap: 200_000, Unconfirmed: state.Unconfirmed{Circuits: true}}, Hold{Code: "hold_off"}},
		{state.Machine{FormerCap: 200_000}, Hold{Code: "hold_off"}},
	} {
		var r run
		r.blame(ceilingOf(&c.machine).limit, 1000)
		c.want.NodeMillis = 1000
		if got := r.holds([wire.Causes]int64{wire.ByCap: 1000}); !reflect.DeepEqual(got, []Hold{c.want}) {
			t.Errorf("%+v, want %+v", got, c.want)
		}
	}
}
