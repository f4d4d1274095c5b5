package audit

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/verify/record"
)

// parallel calls do with 0 to n-1, on all cores.
func parallel(n int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	_ = group.Wait() // do has no errors
}

// parallelThenInOrder is like parallel, and runs the functions that do returns one at a time, in order.
// No more results wait for their turn than there are cores.
func parallelThenInOrder(n int, do func(int) (then func())) {
	turns := make([]chan struct{}, n+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	parallel(n, func(i int) {
		then := do(i)
		<-turns[i]
		then()
		close(turns[i+1])
	})
}

// nodesPerBatch is enough work to be worth a goroutine.
const nodesPerBatch = 256

func (a *auditor) batches() int { return (a.machine.Nodes + nodesPerBatch - 1) / nodesPerBatch }

// eachNode calls do for every node: in order within a batch, batches in parallel.
func (a *auditor) eachNode(do func(batch, node int, rows []record.Row)) {
	parallel(a.batches(), func(batch int) {
		for i := batch * nodesPerBatch; i < min((batch+1)*nodesPerBatch, a.machine.Nodes); i++ {
			do(batch, i+1, a.Settings.Rows[i])
		}
	})
}
