package main

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"wattlease/internal/verify/sim"
)

// printThrottling sets the jobs' records beside the truth. The hungry job of every shape has a row of its own, since it would outweigh the others.
func printThrottling(w io.Writer, trials []*trial) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for title, trials := range tablesOf(trials) {
		fmt.Fprintf(table, "%s\tjobs\ttruly throttled\tsaid\ttruly withheld\tsaid\tleast\tmost\twithin 25%%\tin range\tin a range of 3\teither\n", title)
		var hungry, all []sim.Bill
		for shape, trials := range sortedGroups(trials, func(t *trial) string { return t.shape }) {
			var own []sim.Bill
			for _, t := range trials {
				for _, b := range t.bills {
					if b.ID == "hungry" {
						hungry = append(hungry, b)
					} else {
						own = append(own, b)
					}
				}
			}
			printBills(table, shape, own)
			all = append(all, own...)
		}
		printBills(table, "all those", all)
		printBills(table, "hungry", hungry)
		fmt.Fprintln(table)
	}
	table.Flush()
	fmt.Fprintln(w, "Time throttled is a part of the jobs' time, and energy withheld a part of their demand. The last four columns count jobs.")
}

func printBills(w io.Writer, name string, bills []sim.Bill) {
	var seconds, throttled, saidThrottled, demand, withheld, said, least, most float64
	var near, held, narrow, either int
	count := func(counter *int, is bool) {
		if is {
			*counter++
		}
	}
	for _, b := range bills {
		truth, estimate, low, high := math.Round(b.Truth.WithheldJ), float64(b.Sums.Withheld), float64(b.Withheld.Least), float64(b.Withheld.Most)
		seconds, throttled, saidThrottled = seconds+float64(b.Sums.Had)/1000, throttled+b.Truth.ThrottledNodeS, saidThrottled+float64(b.Sums.Throttled)/1000
		demand, withheld, said, least, most = demand+b.Truth.DrawJ+truth, withheld+truth, said+estimate, least+low, most+high
		isNear, isHeld := math.Abs(estimate-truth) <= truth/4, low <= truth && truth <= high
		count(&near, isNear)
		count(&held, isHeld)
		count(&narrow, isHeld && high <= 3*low)
		count(&either, isNear || isHeld && high <= 3*low)
	}
	if len(bills) > 0 {
		fmt.Fprintf(w, "%s\t%d\t%.1f%%\t%.1f%%\t%.2f%%\t%.2f%%\t%.2f%%\t%.2f%%\t%d\t%d\t%d\t%d\n", name, len(bills), 100*throttled/seconds, 100*saidThrottled/seconds,
			100*withheld/demand, 100*said/demand, 100*least/demand, 100*most/demand, near, held, narrow, either)
	}
}
