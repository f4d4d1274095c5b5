package overview

import (
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/state"
)

// DescribeDraw takes the present by the leader's clock for bills, in milliseconds.
func DescribeDraw(s *state.State, recent []draws.Total, now int64) api.Draw {
	d := api.Draw{
		Seconds: []api.DrawnSecond{}, Loads: []api.LoadTerms{},
		GrossW: int64(s.Gross()), FeedW: int64(s.Feed), LoweringMS: s.LoweringTime().Milliseconds(), ShortestTTLS: s.ShortestTTL(),
	}
	for _, second := range recent {
		if age := now - 1000*second.Number; 0 <= age && age <= 1000*draws.RecentSeconds {
			d.Seconds = append(d.Seconds, api.DrawnSecond{AgeMS: age, MeasuredW: int64(second.Measured), UnmeasuredW: int64(second.Unmeasured)})
		}
	}
	for _, l := range s.Schedule.Loads {
		d.Loads = append(d.Loads, api.LoadTerms{Name: l.Name, LoadW: int64(l.Watts), TTLS: l.TTL, FallbackW: int64(l.Fallback), Revision: l.Revision})
	}
	return d
}

// FillLoad turns a call that sets a load into a request.
func FillLoad(in *api.SetLoad, r *state.Request) {
	r.Name, r.Watts, r.Terms = in.Name, power.Watts(in.LoadW), state.LoadTerms{TTL: in.TTLS, Fallback: (*power.Watts)(in.FallbackW)}
	if m := in.Meter; m != nil {
		r.Meter = state.Metered{ByReader: true, IncludesNodes: m.IncludesNodes, Watts: power.Watts(m.ReadingW), Other: power.Watts(m.OtherW)}
	}
}
