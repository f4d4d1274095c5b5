package main

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"text/tabwriter"
)

// A file is clearly worse than the equal split if it loses more than worseFactor times as much, plus the points of its score.
const worseFactor = 1.1

var worsePoints = map[string]float64{"misplaced_pct": 0.3, "work_lost_pct": 0.5}

// printTrials prints a table for each score and device, with a row for each mix.
func printTrials(w io.Writer, trials []*trial, each bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for title, trials := range sortedGroups(trials, func(t *trial) string { return t.key + " on " + t.device }) {
		fmt.Fprintf(table, "%s\tfiles\twattlease\tequal split\tbest baseline\tratio\tworse\tbroken\tchanges_per_s\tworn_nodes\n", title)
		for mix, trials := range sortedGroups(trials, func(t *trial) string { return t.mix }) {
			printRow(table, mix, trials)
			for i := 0; each && i < len(trials); i++ {
				printRow(table, "  "+trials[i].path, trials[i:i+1])
			}
		}
		printRow(table, "all", trials)
		fmt.Fprintln(table)
	}
	table.Flush()
	fmt.Fprintln(w, "Scores are means, and the ratio is wattlease's over the best baseline's.")
	fmt.Fprintln(w, "Worse counts the files on which the equal split is clearly better, and broken those that broke a promise.")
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
	var ours, equal, best, changes float64
	var worse, broken, worn int
	for _, t := range trials {
		ours += t.loss
		equal += t.rivals.Equal
		best += t.rivals.Best
		changes += t.scores.ChangesPerS
		worn += t.scores.WornNodes
		if t.loss > worseFactor*t.rivals.Equal+worsePoints[t.key] {
			worse++
		}
		if t.broken != nil {
			broken++
		}
	}
	files, ratio := float64(len(trials)), "-"
	if best > 0 {
		ratio = fmt.Sprintf("%.2f", ours/best)
	}
	fmt.Fprintf(w, "%s\t%d\t%.2f\t%.2f\t%.2f\t%s\t%d\t%d\t%.0f\t%d\n", name, len(trials), ours/files, equal/files, best/files, ratio, worse, broken, changes/files, worn)
}
