package audit

import (
	"math"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/reuse"
)

// totals adds up a group of nodes at one instant.
type totals struct {
	draw, ideal, misplaced float64
	due                    float64 // as in reuse.Node
	drawAbove, idealAbove  float64 // the floor
	highest, lowest        int32   // settings; lowest is among the throttled
}

// sampleSecond fills in one second's samples, and returns the jobs' sums over it. It fills in
// the second's ticks too, unless they are nil.
func (w *sampler) sampleSecond(number int, out *Analysis, ticks []reuse.Tick) map[int]*JobScore {
	r, scores := w.replay(), map[int]*JobScore{}
	r.unhindered = ticks != nil
	groups := make([]totals, 1+len(out.Jobs)) // the idle nodes, then each job
	for k := number * samplesPerSecond; k < min((number+1)*samplesPerSecond, len(out.Series)); k++ {
		if r.read(w.sampleTime(k, SamplePeriod)); ticks == nil {
			r.gauge.SolveDue(r.asSaved)
		} else {
			r.gauge.Sample(r.asSaved, &ticks[k%samplesPerSecond/reuse.SamplesPerTick])
		}
		settings, bounds, demand := r.addUp(groups)
		var all totals
		for g := range groups {
			t := &groups[g]
			all.draw += t.draw
			all.ideal += t.ideal
			all.due += t.due
			all.misplaced += t.misplaced
			if job := g - 1; job >= 0 && out.jobs[job].holds(k) {
				if scores[job] == nil {
					scores[job] = new(JobScore)
				}
				scores[job].add(t)
				out.jobs[job].note(k, t, len(w.Scenario.Jobs[job].Nodes))
			}
		}
		out.Series[k] = Sample{
			At: time.Duration(k) * SamplePeriod, Cap: r.cap(), Settings: settings, Bounds: bounds, Demand: demand,
			Draw: power.Watts(all.draw), due: power.Watts(math.Round(all.due)), Ideal: power.Watts(math.Round(all.ideal)), Misplaced: power.Watts(math.Round(all.misplaced)),
		}
	}
	return scores
}

// addUp totals the nodes by job, and returns the sums of their settings, bounds and demands.
func (r *replay) addUp(groups []totals) (settings, bounds, demand power.Watts) {
	for g := range groups {
		groups[g] = totals{lowest: math.MaxInt32}
	}
	for i := range r.nodes {
		n := &r.nodes[i]
		t, draw, ideal, floor := &groups[n.Job+1], n.Draw(), n.Ideal, float64(n.Floor)
		settings += power.Watts(n.setting)
		bounds += power.Watts(n.Bound)
		demand += power.Watts(n.Demand)
		t.draw += draw
		t.ideal += ideal
		t.due += n.Due
		t.misplaced += positive(ideal - draw)
		t.drawAbove += positive(draw - floor)
		t.idealAbove += positive(ideal - floor)
		t.highest = max(t.highest, n.setting)
		if n.Demand > n.setting {
			t.lowest = min(t.lowest, n.setting)
		}
	}
	return settings, bounds, demand
}

// positive is max(x, 0) without a branch.
func positive(x float64) float64 { return (x + math.Abs(x)) / 2 }

// add counts one sample of the job's nodes. Until analyze divides it, SpreadW is a sum.
func (s *JobScore) add(t *totals) {
	period := SamplePeriod.Seconds()
	sample := JobScore{DrawJ: t.draw * period, IdealJ: t.ideal * period, MisplacedJ: t.misplaced * period}
	if t.lowest <= t.highest {
		sample.Throttled, sample.SpreadW = SamplePeriod, float64(t.highest-t.lowest)
	}
	s.merge(&sample)
}

func (s *JobScore) merge(part *JobScore) {
	s.DrawJ += part.DrawJ
	s.IdealJ += part.IdealJ
	s.MisplacedJ += part.MisplacedJ
	s.Throttled += part.Throttled
	s.SpreadW += part.SpreadW
}

func (j *jobSamples) holds(k int) bool { return j.first <= k && k < j.first+len(j.short) }

func (j *jobSamples) note(k int, t *totals, nodes int) {
	if k == j.first {
		j.lifted = t.idealAbove > 0
	}
	j.started[k-j.first] = t.drawAbove >= startedShare*t.idealAbove
	j.short[k-j.first] = t.due-t.draw > jobShortfall*float64(nodes)
}
