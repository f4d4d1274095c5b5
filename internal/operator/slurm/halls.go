package slurm

import (
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
)

// Homeless takes the reconciliations that some of a controller's halls have had so far. It warns of the
// nodes that all of its halls lack, or returns "".
func Homeless(halls []Reconciled, all int) string {
	lacking := map[string]int{}
	for _, done := range halls {
		_ = hostlist.Each(done.unregistered, func(name []byte) { lacking[string(name)]++ }) // the roots wrote it
	}
	maps.DeleteFunc(lacking, func(_ string, count int) bool { return count < all })
	if len(lacking) == 0 {
		return ""
	}
	return fmt.Sprintf("no hall has registered these nodes of running jobs, so they get no priority and no bill: %s", hostlist.Brief(slices.Sorted(maps.Keys(lacking))))
}
