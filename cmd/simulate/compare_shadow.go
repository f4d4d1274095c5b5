package main

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"
)

// printShadow sets what each run in shadow said beside what the auditor found withheld when the same scenario was enforced.
func printShadow(w io.Writer, trials []*trial) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for title, trials := range tablesOf(trials) {
		fmt.Fprintf(table, "%s\truns\twithheld, %% of demand\tshadow's error, %%\tleast\tmost\tjobs within 10%%, %% of the energy\n", title)
		for shape, trials := range sortedGroups(trials, func(t *trial) string { return t.shape }) {
			printShadowRow(table, shape, trials)
		}
		printShadowRow(table, "all", trials)
		fmt.Fprintln(table)
	}
	table.Flush()
}

func printShadowRow(w io.Writer, name string, trials []*trial) {
	var demand, withheld, said, near float64
	least, most := math.Inf(1), math.Inf(-1)
	for _, t := range trials {
		var runWithheld, runSaid float64
		saidOf := map[string]float64{}
		for _, b := range t.billsInShadow {
			saidOf[b.ID], runSaid = float64(b.Sums.WouldWithhold), runSaid+float64(b.Sums.WouldWithhold)
		}
		for _, b := range t.bills {
			truth := b.Truth.WithheldJ
			demand, runWithheld = demand+b.Truth.DrawJ+truth, runWithheld+truth
			if math.Abs(saidOf[b.ID]-truth) <= truth/10 {
				near += truth
			}
		}
		withheld, said = withheld+runWithheld, said+runSaid
		least, most = min(least, runSaid/runWithheld-1), max(most, runSaid/runWithheld-1)
	}
	fmt.Fprintf(w, "%s\t%d\t%.2f\t%+.1f\t%+.1f\t%+.1f\t%.0f\n", name, len(trials), 100*withheld/demand, 100*(said/withheld-1), 100*least, 100*most, 100*near/withheld)
}
