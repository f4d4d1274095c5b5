package allocate

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
)

func TestRation(t *testing.T) {
	for name, c := range map[string]struct {
		asks   []Ask
		budget power.Watts
		want   []power.Watts
		short  bool
	}{
		"nobody asks":                     {[]Ask{{900, 0, 0, 400, 0, 0}, {100, 0, 0, 600, 0, 0}}, 1000, []power.Watts{400, 600}, false},
		"asks that fit are met":           {[]Ask{{500, 520, 0, 400, 0, 0}, {500, 450, 0, 600, 0, 0}}, 1000, []power.Watts{520, 450}, false},
		"a cut not made thins all raises": {[]Ask{{600, 600, 0, 400, 0, 0}, {100, 300, 0, 300, 0, 0}, {100, 0, 0, 300, 0, 0}}, 1000, []power.Watts{600, 200, 200}, true},
		"an offer waits for its cuts":     {[]Ask{{600, 400, 550, 400, 0, 0}, {400, 600, 400, 600, 0, 0}}, 1000, []power.Watts{550, 450}, false},
		"a reserve is not thinned":        {[]Ask{{610, 610, 0, 500, 0, 0}, {0, 400, 0, 500, 400, 0}}, 1000, []power.Watts{600, 400}, false},
		"a lowering takes the excess":     {[]Ask{{700, 700, 0, 300, 0, 0}, {500, 500, 0, 300, 0, 0}, {100, 400, 0, 400, 0, 0}}, 1000, []power.Watts{500, 400, 100}, true},
	} {
		short := Ration(c.asks, c.budget).Short
		var got []power.Watts
		for _, a := range c.asks {
			got = append(got, a.Target)
		}
		if !slices.Equal(got, c.want) || short != c.short {
			t.Errorf("%s: the targets are %v, and short is %v", name, got, short)
		}
	}
}

func TestRaisesShareOnlyTheWattsThatHaveSettled(t *testing.T) {
	asks := []Ask{{600, 200, 400, 200, 0, 0}, {200, 400, 200, 400, 0, 0}, {200, 400, 200, 400, 0, 0}}
	if short := Ration(asks, 1000).Short; short || asks[1].Target != 300 || asks[2].Target != 300 {
		t.Errorf("the targets are %v, and short is %v", asks, short)
	}
}

func TestRaisesThatMayNotWaitComeFirst(t *testing.T) {
	for held, want := range map[power.Watts]struct {
		due, patient power.Watts
		pressed      bool
	}{550: {250, 200, true}, 500: {300, 200, false}, 400: {300, 300, false}} {
		asks := []Ask{{Has: 600, Asks: 200, Held: held, Target: 200}, {Has: 200, Asks: 300, Held: 200, Target: 300}, {Has: 200, Asks: 500, Held: 200, Target: 500, MayWait: 300}}
		if got := Ration(asks, 1000); asks[1].Target != want.due || asks[2].Target != want.patient || got.Pressed != want.pressed {
			t.Errorf("while the donor holds %d W, the targets are %v, and pressed is %v", held, asks, got.Pressed)
		}
	}
}
