package state

import (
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

// dateShares says what a job held in some of the time that has passed. A short job may have been in no list.
func (s *State) dateShares(id string, shares []Share, during Interval) {
	if len(shares) == 0 {
		return
	}
	s.corrections = append(s.corrections, func() {
		stakes := s.stakesOf(shares)
		for _, run := range s.Bills.RunsOf(id) {
			s.Bills.DateStakes(run, stakes, during.From, during.Until)
		}
	})
}
