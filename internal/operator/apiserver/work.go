package apiserver

import (
	"context"

	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
)

// A change is charged for the work that it causes. The unit is one node that it
// names or visits, which costs each root's loop from 0.05 to 0.5 microseconds.
const (
	changeWork   = 40 // for any change
	bytesPerWork = 4  // of its body
	valueWork    = 2  // for each value in its body

	// loopWork bounds the changes that are between the API and the applied state.
	// That is all that a lowering, a heartbeat or a renewal can find ahead of it.
	loopWork = 10_000
)

// bill is what one change has been charged. Its work becomes known in steps, and
// each step is paid for before it is taken.
type bill struct {
	budget  *limit.Budget
	account string
	paid    int
}

func (s *server) newBill(who *access, account string) bill {
	budget, found := s.budgets.Load(who)
	if !found {
		budget, _ = s.budgets.LoadOrStore(who, limit.NewBudget(who.work))
	}
	return bill{budget: budget.(*limit.Budget), account: account}
}

// pay overlooks the debt of the change's own earlier steps, or a large one could never pass.
func (b *bill) pay(ctx context.Context, work int) *api.Problem {
	if _, taken := b.budget.Take(b.account, float64(work), b.budget.Worth(float64(b.paid))); !taken {
		return overLimit(ctx, "such changes have lately named more nodes or sent more bytes than a root takes")
	}
	b.paid += work
	return nil
}
