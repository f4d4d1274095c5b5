package apiserver

import (
	"context"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/state"
)

// divideCircuits does, off the loop, all the work on a request's circuits that needs no state.
// It returns how many nodes the loop will then look up.
func (s *server) divideCircuits(ctx context.Context, r *state.Request) (named int, _ error) {
	mentions, _ := hostlist.Count(r.Nodes) // Divide refuses a bad list
	for _, c := range r.Circuits {
		count, _ := hostlist.Count(c.Nodes)
		mentions += count
	}
	if problem := callerOf(ctx).bill.payForNodes(ctx, r.Kind, mentions); problem != nil {
		return 0, problem
	}
	if err := s.inTurn(ctx, func() error { return divideWithRanges(r) }); err != nil {
		return 0, err
	}
	for _, c := range r.Cells {
		count, _ := hostlist.Count(c.Nodes)
		named += count
	}
	return named, s.checkSizeNow(ctx, r, named)
}

// divideWithRanges also rewrites long hostlists, which the state keeps for as long as their circuits last.
func divideWithRanges(r *state.Request) error {
	if refusal := r.Divide(); refusal != nil {
		return refusalProblem(refusal, 0)
	}
	lists := []*string{&r.Nodes}
	for i := range r.Circuits {
		lists = append(lists, &r.Circuits[i].Nodes)
	}
	for _, list := range lists {
		if len(*list) > longList {
			_ = rewriteWithRanges(list) // Divide has checked its names
		}
	}
	return nil
}
