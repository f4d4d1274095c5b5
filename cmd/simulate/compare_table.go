package main

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"text/tabwriter"

	"wattlease/internal/verify/generate"
)

// printTrials prints a table for each device, and others for the shapes that are held out.
// It returns how many of the trials broke a promise.
func printTrials(w io.Writer, trials []*trial, each bool) (broken int) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for title, trials := range tablesOf(trials) {
		fmt.Fprintf(table, "%s\truns\tmisplaced_pct\tequal split\tbest baseline\tratio\tworse\tfar worse\towed_pct\towed_job_pct\tbroken\n", title)
		for shape, trials := range sortedGroups(trials, func(t *trial) string { return t.shape }) {
			printRow(table, shape, trials)
			for i := 0; each && i < len(trials); i++ {
				printRow(table, "  "+trials[i].name, trials[i:i+1])
			}
		}
		printRow(table, "all", trials)
		fmt.Fprintln(table)
	}
	table.Flush()
	fmt.Fprintln(w, "Losses are means, and the ratio is that of ours to the best baseline's. What was owed is the most in any run.")
	fmt.Fprintln(w, "A run is worse if it loses over 1.1 times what the equal split does plus 0.3, and far worse over twice that loss plus 1.")
	for _, t := range trials {
		for _, promise := range t.broken {
			fmt.Fprintf(w, "BROKEN %s: %s\n", t.name, promise)
		}
		broken += min(len(t.broken), 1)
	}
	return broken
}

// tablesOf groups trials by device, with the shapes that are held out apart.
func tablesOf(trials []*trial) iter.Seq2[string, []*trial] {
	return sortedGroups(trials, func(t *trial) string {
		if slices.Contains(generate.HeldOutShapes(), t.shape) {
			return "held out, on " + t.device
		}
		return "on " + t.device
	})
}

func sortedGroups(trials []*trial, key func(*trial) string) iter.Seq2[string, []*trial] {
	groups := map[string][]*trial{}
	for _, t := range trials {
		groups[key(t)] = append(groups[key(t)], t)
	}
	return func(yield func(string, []*trial) bool) {
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			if !yield(name, groups[name]) {
				return
			}
		}
	}
}

func printRow(w io.Writer, name string, trials []*trial) {
	var ours, equal, best, owed, owedToJob float64
	var worse, farWorse, broken int
	for _, t := range trials {
		loss := t.scores.MisplacedPct
		ours, equal, best = ours+loss, equal+t.Equal, best+t.Best
		owed, owedToJob, broken = max(owed, t.scores.OwedPct), max(owedToJob, t.scores.OwedJobPct), broken+min(len(t.broken), 1)
		if loss > 1.1*t.Equal+0.3 {
			worse++
		}
		if loss > 2*t.Equal+1 {
			farWorse++
		}
	}
	runs, against := float64(len(trials)), "-\t-\t-\t-\t-"
	if trials[0].compared {
		against = fmt.Sprintf("%.2f\t%.2f\t%.2f\t%d\t%d", equal/runs, best/runs, ours/best, worse, farWorse)
	}
	fmt.Fprintf(w, "%s\t%d\t%.2f\t%s\t%.2f\t%.2f\t%d\n", name, len(trials), ours/runs, against, owed, owedToJob, broken)
}
