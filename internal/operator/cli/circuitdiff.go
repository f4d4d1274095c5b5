package cli

import (
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// What an import does to a circuit, in the order of printing.
const (
	added    = "new"
	rewired  = "other nodes"
	lowered  = "lower limit"
	raised   = "higher limit"
	removed  = "removed"
	same     = "unchanged"
	unlisted = "not in the file, and kept"
)

// compareCircuits groups circuits' names by what an import does to them.
func compareCircuits(before []api.Circuit, request api.ImportCircuits) map[string][]string {
	existing, names, groups := map[string]api.Circuit{}, map[string][]string{}, hostlist.Groups{}
	for _, c := range before {
		existing[c.Name], groups[c.Name] = c, c.Members
	}
	for _, c := range request.Circuits {
		groups[c.Name] = c.Nodes
	}
	for _, c := range request.Circuits {
		old, exists := existing[c.Name]
		delete(existing, c.Name)
		change := same
		switch {
		case !exists:
			change = added
		case !sameNodes(old.Members, c.Nodes) && !sameNodes(old.Members, resolved(groups, c.Nodes)):
			change = rewired
		case c.LimitW < old.LimitW:
			change = lowered
		case c.LimitW > old.LimitW:
			change = raised
		}
		names[change] = append(names[change], c.Name)
	}
	rest := unlisted
	if request.Prune {
		rest = removed
	}
	for _, c := range before {
		if _, left := existing[c.Name]; left {
			names[rest] = append(names[rest], c.Name)
		}
	}
	return names
}

func resolved(groups hostlist.Groups, list string) string {
	lists, _ := groups.Resolve(list) // the roots have taken it
	return strings.Join(lists, "")
}

func sameNodes(a, b string) bool {
	sorted := func(list string) []string {
		names, _ := hostlist.Expand(list) // the roots have taken it
		slices.Sort(names)
		return slices.Compact(names)
	}
	return a == b || slices.Equal(sorted(a), sorted(b))
}

func printDifferences(p printer, names map[string][]string) {
	for _, change := range []string{added, rewired, lowered, raised, removed, same, unlisted} {
		if len(names[change]) > 0 {
			p.row(change+":", len(names[change]), hostlist.Brief(names[change]))
		}
	}
}
