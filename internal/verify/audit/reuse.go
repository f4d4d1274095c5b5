package audit

import (
	"slices"
	"time"

	"wattlease/internal/verify/reuse"
)

// checkReuse checks that a healthy cluster leaves nobody waiting for watts. It takes the scores
// too, as they come from the same samples.
func (w *sampler) checkReuse() *Analysis {
	judge := w.rule.NewJudge(len(w.Scenario.Jobs), w.healthy())
	analysis := w.analyze(judge)
	for _, b := range judge.Breaches {
		where := "the machine"
		if b.Job != reuse.Machine {
			where = "job " + w.Scenario.Jobs[b.Job].ID
		}
		w.violatedDuring(Reuse, excess{interval: interval{w.instant(b.From), w.instant(b.To)}, certain: true}, where, "%s", b.What)
	}
	analysis.Scores.OwedPct, analysis.Scores.OwedJobPct = 100*judge.MostOwed, 100*judge.MostOwedToJob
	return analysis
}

// healthy tells the judge of reuse which times count.
func (a *auditor) healthy() reuse.Healthy {
	forAll, own := a.unhealthy(), make([][]interval, 1+len(a.Scenario.Jobs))
	parallel(len(own), func(i int) { own[i] = a.unhealthyFor(i - 1) })
	return func(job int, from, to time.Duration) bool {
		touches := func(i interval) bool { return !i.within(interval{a.instant(from), a.instant(to)}).empty() }
		return !slices.ContainsFunc(forAll, touches) && !slices.ContainsFunc(own[1+job], touches)
	}
}
