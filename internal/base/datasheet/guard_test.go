package datasheet

import (
	"testing"
	"time"
)

func TestOlderRootsAreShownARealNodeThatTheyRefuse(t *testing.T) {
	h := Hardware{ID: 1, Sheet: Sheet{Range: Range{1200, 3100}, Device: Ideal}}
	if h.BeforeGuards() != h {
		t.Errorf("a simulated device is shown as %+v", h.BeforeGuards())
	}
	h.Watchdog = MaxWatchdog
	if shown := h.BeforeGuards(); h.Check() != nil || shown.Check() == nil || shown.Min != 3100 {
		t.Errorf("a real node is shown as %+v", shown)
	}
	if h.Watchdog += time.Millisecond; h.Check() == nil {
		t.Error("a slower watchdog is served")
	}
}

func TestTheLowestFloorCoversABoot(t *testing.T) {
	sheet := Sheet{Range: Range{1200, 3100}, Boot: 900}
	if sheet.LowestFloor() != 1200 {
		t.Errorf("with a boot under its range it is %v", sheet.LowestFloor())
	}
	if sheet.Boot = 2000; sheet.LowestFloor() != 2000 {
		t.Errorf("with a boot in its range it is %v", sheet.LowestFloor())
	}
}
