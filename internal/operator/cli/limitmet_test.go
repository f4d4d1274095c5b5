package cli

import (
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestALimitThatWasNotMeasuredAtFirstIsNotCalledLate(t *testing.T) {
	period := api.LimitPeriod{From: time.Unix(100, 0), Met: time.Unix(135, 0), Drawn: api.Drawn{UnmeasuredS: 35}}
	if got := describeMet(period); got != "after at most 35s" {
		t.Errorf("it was met %s", got)
	}
}
