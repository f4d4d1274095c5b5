package bookkeeping

import (
	"cmp"
	"slices"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/billing"
)

// Share is what a job holds on each of some nodes, in thousandths. Jobs on one node divide its bill by their shares.
type Share struct {
	_          struct{} `cbor:",toarray"`
	Nodes      string   // a hostlist; empty for all of the job's that no other share names
	GPUs, CPUs int64
}

// StakesOf names the shares' nodes by their numbers.
func StakesOf(shares []Share, numbersOf func(list string) ranges.Set) (stakes []billing.Stake) {
	for _, share := range shares {
		stake := billing.Stake{GPUs: share.GPUs, CPUs: share.CPUs}
		if share.Nodes == "" {
			stakes = slices.Insert(stakes, 0, stake)
		} else if stake.Nodes = numbersOf(share.Nodes); len(stake.Nodes) > 0 {
			stakes = append(stakes, stake)
		}
	}
	return stakes
}

// dateShares follows a scheduler's dates, which also say what their jobs held. A short job may have been in no list.
func (d *Dater) dateShares(lines []Line, dates *Dates, period Interval, resizes []bool) {
	reachAt := func(edge int) int64 {
		if d.Format7 && resizes[edge] { // the time beyond has a share of its own
			return 0
		}
		return dateSlack
	}
	for i, dated := range dates.Runs {
		if shares := dates.Shares[i]; len(shares) > 0 {
			staked := forCorrection(d, func() []billing.Stake { return StakesOf(shares, d.Cluster.NumbersOf) })
			d.correct(func() {
				stakes := staked()
				for _, run := range d.Book.RunsOf(lines[i].Name) {
					d.Book.DateStakes(run, stakes, max(dated.Started, period.From), cmp.Or(dated.Ended, period.Until), billing.Reach{Before: reachAt(i), After: reachAt(i + 1)})
				}
			})
		}
	}
}

// dateUnsure follows dates that say, for each run, on which nodes nobody knows what it held. A run that names none takes back any such doubt.
func (d *Dater) dateUnsure(lines []Line, dates *Dates, period Interval) {
	if !d.Format7 {
		return
	}
	wasUnsure := false
	for i, dated := range dates.Runs {
		if i == 0 || lines[i].Name != lines[i-1].Name {
			wasUnsure = slices.ContainsFunc(d.Book.RunsOf(lines[i].Name), func(run *billing.Run) bool { return len(run.Unsure) > 0 })
		}
		var unsure string
		if i < len(dates.Unsure) {
			unsure = dates.Unsure[i]
		}
		if unsure == "" && !wasUnsure {
			continue
		}
		named := forCorrection(d, func() ranges.Set { return d.Cluster.NumbersOf(unsure) })
		d.correct(func() {
			nodes := named()
			for _, run := range d.Book.RunsOf(lines[i].Name) {
				d.Book.DateUnsure(run, nodes, max(dated.Started, period.From), cmp.Or(dated.Ended, period.Until))
			}
		})
	}
}
