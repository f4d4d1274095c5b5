package state

import (
	"cmp"
	"slices"

	"wattlease/internal/root/billing"
)

// Share is what a job holds on each of some nodes, in thousandths. Jobs on one node divide its bill by their shares.
type Share struct {
	_          struct{} `cbor:",toarray"`
	Nodes      string   // a hostlist; empty for all of the job's that no other share names
	GPUs, CPUs int64
}

// AddShares gives one of a notice's jobs its shares, which may be none.
func (r *Request) AddShares(job string, shares []Share) {
	if len(shares) == 0 {
		return
	}
	if r.Shares == nil {
		r.Shares = map[string][]Share{}
	}
	r.Shares[job] = shares
}

// stakesOf names the shares' nodes by their numbers.
func (s *State) stakesOf(shares []Share) (stakes []billing.Stake) {
	for _, share := range shares {
		stake := billing.Stake{GPUs: share.GPUs, CPUs: share.CPUs}
		if share.Nodes == "" {
			stakes = slices.Insert(stakes, 0, stake)
		} else if stake.Nodes = s.NumbersOf(share.Nodes); len(stake.Nodes) > 0 {
			stakes = append(stakes, stake)
		}
	}
	return stakes
}

// dateShares follows a scheduler's dates, which also say what their jobs held. A short job may have been in no list.
func (s *State) dateShares(r *Request, period Interval) {
	for i, dated := range r.Notes.Dates.Runs {
		if shares := r.Notes.Dates.Shares[i]; len(shares) > 0 {
			s.corrections = append(s.corrections, func() {
				for _, run := range s.Bills.RunsOf(r.Jobs[i].Name) {
					s.Bills.DateStakes(run, s.stakesOf(shares), max(dated.Started, period.From), cmp.Or(dated.Ended, period.Until))
				}
			})
		}
	}
}
