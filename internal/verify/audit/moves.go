package audit

import (
	"slices"

	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// movesOf returns the times in which some of a job's nodes were being moved. No move excuses the machine's sum.
func (a *auditor) movesOf(job int) (times []interval) {
	if job == reuse.Machine {
		return nil
	}
	moves := slices.DeleteFunc(slices.Concat(a.saved, a.adopted), func(c *change) bool { return c.do != scenario.Move })
	for _, c := range moves {
		if nodes := common(a.Scenario.Jobs[job].Nodes, c.nodes); len(nodes) > 0 {
			times = append(times, interval{c.sent, a.endOfMove(c, nodes, moves)})
		}
	}
	return times
}

// endOfMove returns when a move was over for some of its nodes. One that a later move replaces, even
// in part, is never done. It is over once each node has arrived, or has been sent elsewhere.
func (a *auditor) endOfMove(c *change, nodes []int, moves []*change) int64 {
	if c.done != never {
		return c.done
	}
	replacing := slices.DeleteFunc(slices.Clone(moves), func(later *change) bool {
		return later.revision <= c.revision || len(common(c.nodes, later.nodes)) == 0
	})
	if len(replacing) == 0 {
		return never
	}
	end := c.sent
	for _, node := range nodes {
		over := a.arrival(node, c)
		for _, later := range replacing {
			if _, moved := slices.BinarySearch(later.nodes, node); moved {
				over = min(over, later.applied)
			}
		}
		end = max(end, over)
	}
	return end
}

// arrival returns when a node first had a grant from the enclave that a move sent it to.
func (a *auditor) arrival(node int, c *change) int64 {
	for _, row := range a.Settings.Rows[node-1] {
		if row.TimeUS >= c.applied && a.Settings.Enclaves[row.Enclave] == c.enclave {
			return row.TimeUS
		}
	}
	return never
}

// common returns the nodes that are in both of two sorted lists.
func common(some, others []int) (both []int) {
	for _, node := range some {
		if _, found := slices.BinarySearch(others, node); found {
			both = append(both, node)
		}
	}
	return both
}
