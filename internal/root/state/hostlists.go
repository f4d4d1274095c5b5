package state

import (
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
)

// expand returns each node of a hostlist once.
func expand(nodes string) ([]string, *Refusal) {
	names, err := hostlist.Expand(nodes)
	return withoutRepeats(names, strings.Compare), checkHostlist(len(names), err)
}

// checkHostlist takes the outcome of reading a hostlist.
func checkHostlist(names int, err error) *Refusal {
	if err != nil {
		return refuse(Invalid, "%v", err)
	}
	if names == 0 {
		return refuse(Invalid, "the hostlist names no node")
	}
	return nil
}

// withoutRepeats keeps the first of each item.
func withoutRepeats[T comparable](items []T, compare func(a, b T) int) []T {
	if slices.IsSortedFunc(items, compare) { // as most are, which saves a large map on the root's loop
		return slices.Compact(items)
	}
	seen := make(map[T]bool, len(items))
	return slices.DeleteFunc(items, func(item T) (repeated bool) {
		repeated, seen[item] = seen[item], true
		return repeated
	})
}
