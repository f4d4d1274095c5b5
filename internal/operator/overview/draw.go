package overview

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/state"
)

// DescribeDraw takes the present by the leader's clock for bills, in milliseconds.
func DescribeDraw(s *state.State, recent []draws.Total, now int64) api.Draw {
	slowest := s.Slowest()
	d := api.Draw{
		Seconds: []api.DrawnSecond{}, Loads: []api.LoadTerms{},
		GrossW: int64(s.Gross()), FeedW: int64(s.Feed), LoweringMS: loadsLowering(s, slowest.Write).Milliseconds(), SettleMS: s.LongestSettle().Milliseconds(),
		SensorMS: max(slowest.Sample, slowest.Window).Milliseconds(), UnseenW: int64(s.Unseen()), MisdatedMS: draws.Misdated(s), ShortestTTLS: s.ShortestTTL(),
		TakesLosses: s.Format() >= state.Format7,
	}
	for _, second := range recent {
		if age := now - 1000*second.Number; 0 <= age && age <= 1000*draws.RecentSeconds {
			d.Seconds = append(d.Seconds, api.DrawnSecond{AgeMS: age, MeasuredW: int64(second.Measured), UnmeasuredW: int64(second.Unmeasured)})
		}
	}
	for _, l := range s.Schedule.Loads {
		terms := api.LoadTerms{Name: l.Name, LoadW: int64(l.Watts), TTLS: l.TTL, FallbackW: int64(l.Fallback), Revision: l.Revision}
		for i := range l.Table {
			if l.Table[i].Doubted || l.Table[i].Lost {
				terms.Troubled++
			}
		}
		if d.Loads = append(d.Loads, terms); len(l.Table) == 0 {
			d.Catches = addCatches(d.Catches, &l, now)
		}
	}
	return d
}

func addCatches(all []api.Catch, l *state.Load, now int64) []api.Catch {
	for _, c := range l.Catches {
		all = append(all, api.Catch{
			Load: l.Name, Circuit: c.Circuit, Source: c.Source, MeterW: int64(c.Meter), NodesW: int64(c.Nodes), OtherW: int64(c.Other),
			Mended: c.Mended, AgeMS: now - c.At, Revision: c.Revision,
		})
	}
	return all
}

// AddCircuitCatches takes the time as DescribeDraw does.
func AddCircuitCatches(d *api.Draw, s *state.State, now int64) {
	for i := range s.Schedule.Loads {
		if l := &s.Schedule.Loads[i]; len(l.Table) > 0 {
			d.Catches = addCatches(d.Catches, l, now)
		}
	}
}

// loadsLowering returns how long the draw may take to follow a higher load. What a hall's own nodes cannot give comes off other halls.
func loadsLowering(s *state.State, write time.Duration) time.Duration {
	const toSite = time.Second // for a ping, and an entry there
	if s.Bound() && s.Tie.Told != nil && s.Tie.Told.Lowering != 0 {
		return max(s.LoweringTime(write), toSite+time.Duration(s.Tie.Told.Lowering)*time.Second)
	}
	return s.LoweringTime(write)
}

// FillLoad turns a call that sets a load into a request.
func FillLoad(in *api.SetLoad, r *state.Request) {
	r.Name, r.Watts, r.Terms = in.Name, power.Watts(in.LoadW), state.LoadTerms{TTL: in.TTLS, Fallback: (*power.Watts)(in.FallbackW)}
	if in.Table != nil {
		r.Table = &state.Table{After: in.Table.After}
		for i, l := range in.Table.Lines {
			if note := (state.LineNote{Losses: lossesOf(l.Losses), Dead: l.Dead}); note != (state.LineNote{}) {
				if r.Table.Notes == nil {
					r.Table.Notes = make([]state.LineNote, len(in.Table.Lines))
				}
				r.Table.Notes[i] = note
			}
			r.Table.Lines = append(r.Table.Lines, state.CircuitLoad{
				Circuit: l.Circuit, Watts: power.Watts(l.LoadW), Fallback: power.Watts(l.FallbackW), Other: power.Watts(l.OtherW),
				Doubted: l.Doubted, Alone: power.Watts(l.AloneW), Lost: l.Lost,
			})
		}
	}
	for _, c := range in.Catches {
		r.Catches = append(r.Catches, state.Catch{
			Circuit: c.Circuit, Source: c.Source, Meter: power.Watts(c.MeterW), Nodes: power.Watts(c.NodesW), Other: power.Watts(c.OtherW),
			Mended: c.Mended, At: c.AgeMS, Revision: c.Revision,
		})
	}
	if m := in.Meter; m != nil {
		r.Meter = state.Metered{
			ByReader: true, IncludesNodes: m.IncludesNodes, Watts: power.Watts(m.ReadingW), Other: power.Watts(m.OtherW),
			Peak: power.Watts(m.PeakW), Age: m.AgeMS, Stands: m.StandsMS, Losses: lossesOf(m.Losses),
		}
	}
}

func lossesOf(l api.Losses) state.Losses {
	return state.Losses{PPM: l.PPM, For: power.Watts(l.ForW), FallbackFor: power.Watts(l.FallbackForW)}
}

// ListCircuits is the part of a CircuitDraws that needs the state.
func ListCircuits(s *state.State) *api.CircuitDraws {
	n := len(s.Circuits)
	d := &api.CircuitDraws{Names: make([]string, n), LimitW: make([]int64, n), FloorsW: make([]int64, n), Seconds: []api.CircuitSecond{}}
	for i, c := range s.Circuits {
		d.Names[i], d.LimitW[i], d.FloorsW[i] = c.Name, int64(c.Limit), int64(c.Floors())
	}
	for _, l := range s.Schedule.Loads {
		for i := range l.Notes {
			if l.Notes[i].Dead && !l.Silent(s.Schedule.Window) {
				d.Dead = append(d.Dead, l.Table[i].Circuit)
			}
		}
	}
	return d
}

// AddCircuitSeconds takes the time as DescribeDraw does.
func AddCircuitSeconds(d *api.CircuitDraws, recent []draws.Total, now int64) {
	for _, second := range recent {
		age := now - 1000*second.Number
		if second.Circuits == nil || age < 0 || age > 1000*draws.RecentSeconds {
			continue
		}
		described := api.CircuitSecond{AgeMS: age, MeasuredW: make([]int64, len(d.Names)), UnmeasuredW: make([]int64, len(d.Names))}
		for i, name := range d.Names {
			sum, known := second.Circuits[name]
			if described.MeasuredW[i], described.UnmeasuredW[i] = int64(sum.Measured), int64(sum.Unmeasured); !known {
				described.MeasuredW[i] = -1
			}
		}
		d.Seconds = append(d.Seconds, described)
	}
}
