package audit

import (
	"slices"
	"time"

	"wattlease/internal/verify/reuse"
)

// checkDebts checks that nobody is owed too much for 10 s of any healthy 20, in one piece or in many.
// It returns what analyze makes of the same samples.
func (w *sampler) checkDebts(analyze func(*reuse.Judge) *Analysis) *Analysis {
	judge := w.rule.NewJudge(len(w.Scenario.Jobs), w.healthy())
	analysis := analyze(judge)
	for _, b := range judge.Breaches {
		w.violatedDuring(Reuse, excess{interval: interval{w.instant(b.From), w.instant(b.To)}, certain: true}, w.nameOf(b.Job), "%s", b.What)
	}
	analysis.Scores.OwedPct, analysis.Scores.OwedJobPct = 100*judge.MostOwed, 100*judge.MostOwedToJob
	return analysis
}

// healthy tells the judge which times count.
func (a *auditor) healthy() reuse.Healthy {
	forAll, own := a.unhealthyTimes(), make([][]interval, 1+len(a.Scenario.Jobs))
	parallel(len(own), func(i int) { own[i] = append(a.faultsOn(i-1), a.movesOf(i-1)...) })
	return func(job int, from, to time.Duration) bool {
		touches := func(i interval) bool { return !i.within(interval{a.instant(from), a.instant(to)}).empty() }
		return !slices.ContainsFunc(forAll, touches) && !slices.ContainsFunc(own[1+job], touches)
	}
}

// faultsOn returns the times of the faults on a job's nodes, or for reuse.Machine on any node.
func (a *auditor) faultsOn(job int) (times []interval) {
	nodes := a.theCap().nodes
	if job != reuse.Machine {
		nodes = a.Scenario.Jobs[job].Nodes
	}
	for _, f := range a.faults {
		if slices.ContainsFunc(nodes, func(node int) bool { return f.hit.nodes[node] }) {
			times = append(times, f.interval)
		}
	}
	return times
}

// nameOf names a job, or reuse.Machine, in a violation.
func (a *auditor) nameOf(job int) string {
	if job == reuse.Machine {
		return "the machine"
	}
	return "job " + a.Scenario.Jobs[job].ID
}
