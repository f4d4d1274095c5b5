package web_test

import (
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestTheMeterIsShownBesideTheDraw(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.onStatus(func(metered *api.Status) {
		meter := api.Metered{ByReader: true, IncludesNodes: true, ReadingW: 21_370_000, OtherW: 3_160_000}
		metered.Loads = []api.Load{{Name: "building", LoadW: 3_850_000, ReadingW: 3_850_000, TTLS: 15, Meter: meter}, {Name: "pdus", TTLS: 15, Circuits: 40}}
		metered.HighestQuarter = &api.Quarter{Period: api.Period{From: time.Now()}, AtMeter: api.AtMeter{MeanW: 23_120_000}}
	})
	tab.See("#draw-note", "21.37 MW at the meter")
	tab.See("#schedule", "3.16 MW of it not the nodes'")
	tab.See("#schedule", "on 40 circuits")
	tab.See("#schedule", "23.12 MW")
}
