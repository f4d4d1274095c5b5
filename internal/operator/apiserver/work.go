package apiserver

import (
	"context"

	"golang.org/x/sync/semaphore"

	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// A change is charged for the work that it causes. The unit is one node that a
// notice names or visits, which costs each root's loop from 0.05 to 0.5 microseconds.
const (
	changeWork   = 40 // for any change
	bytesPerWork = 4  // of its body
	valueWork    = 2  // for each value in its body

	// nodeWork is for each node of an operator's change, which goes to the node and back through the log.
	nodeWork = 10

	// A notice's node counts once more for this many jobs on the average node, as each has to be copied.
	sharersPerWork = 8

	// queueWork bounds the changes of one kind that are between the API and the applied
	// state. That is all that a lowering, a heartbeat or a renewal can find ahead of it.
	// It holds 400 small notices. A large machine ends thousands of jobs at once, and each
	// queueful takes a commit.
	queueWork = 20_000
)

// lane is what the changes of one access share.
type lane struct {
	rate   limit.Rate
	budget *limit.Budget
	queue  *semaphore.Weighted
}

func (s *server) laneOf(who *access) *lane {
	stored, found := s.lanes.Load(who)
	if !found {
		stored, _ = s.lanes.LoadOrStore(who, &lane{who.work, limit.NewBudget(who.work), semaphore.NewWeighted(queueWork)})
	}
	return stored.(*lane)
}

// weigh returns the work of some nodes that a change names or visits.
func (s *server) weigh(kind state.Kind, nodes int) int {
	if !kind.IsNotice() {
		return nodes
	}
	return nodes * (1 + s.latestStamp().JobsPerNode/sharersPerWork)
}

// bill is what one change has been charged. Its work becomes known in steps, and
// each step is paid for before it is taken.
type bill struct {
	*lane
	account string
	paid    int
}

// payForNodes charges an operator at most one burst, or a change of a very large machine would shut out others for a minute.
func (b *bill) payForNodes(ctx context.Context, kind state.Kind, nodes int) *api.Problem {
	if kind.IsNotice() {
		return b.pay(ctx, nodes)
	}
	return b.pay(ctx, min(nodes*nodeWork, int(b.rate.Burst)))
}

// pay overlooks the debt of the change's own earlier steps, or a large one could never pass.
func (b *bill) pay(ctx context.Context, work int) *api.Problem {
	if _, taken := b.budget.Take(b.account, float64(work), b.budget.Worth(float64(b.paid))); !taken {
		return overLimit(ctx, "such changes have lately named more nodes or sent more bytes than a root takes")
	}
	b.paid += work
	return nil
}
