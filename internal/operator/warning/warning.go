// Package warning declares each warning that a status can show. The declarations give the order of the warnings,
// and say which of them tell of the same trouble. The manual's list is made from them, and the alert rules are tested against them.
package warning

import (
	"fmt"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// maxNames is how many characters of a warning's text may go to the names of its nodes.
const maxNames = 200

// Kind is one declared warning.
type Kind struct {
	code     string
	severity string
	meaning  string
	partOf   []*Kind // graver warnings that this one is shown under, while they are raised
	rank     int     // its position in kinds
}

// kinds has every warning, the gravest first.
var kinds []*Kind

func declare(code, severity, meaning string, partOf ...*Kind) *Kind {
	k := &Kind{code: code, severity: severity, meaning: meaning, partOf: partOf, rank: len(kinds)}
	kinds = append(kinds, k)
	return k
}

// All describes every warning, the gravest first. Each one's text says what it means in general.
func All() []api.Warning {
	all := make([]api.Warning, len(kinds))
	for i, k := range kinds {
		all[i] = api.Warning{Code: k.code, Severity: k.severity, Text: k.meaning}
	}
	return all
}

// IsAmong reports whether a status has this warning.
func (k *Kind) IsAmong(warnings []api.Warning) bool {
	return slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Code == k.code })
}

// List collects the warnings of one status. Its zero value is empty.
type List struct{ raised []raised }

type raised struct {
	kind  *Kind
	text  string
	nodes int    // how many nodes it is about, or 0 if it is about something else
	names string // their hostlist, if they are known by name
}

// Add raises a warning.
func (l *List) Add(kind *Kind, format string, args ...any) {
	l.raised = append(l.raised, raised{kind: kind, text: fmt.Sprintf(format, args...)})
}

// About raises a warning whose text begins with some nodes' names, if there are any.
func (l *List) About(names []string, kind *Kind, format string, args ...any) {
	if len(names) > 0 {
		list := hostlist.Compress(names)
		l.raised = append(l.raised, raised{kind, api.Shorten(list, maxNames) + ": " + fmt.Sprintf(format, args...), len(names), list})
	}
}

// AboutUnnamed raises a warning about nodes of which only the number is known, if there are any.
func (l *List) AboutUnnamed(nodes int, kind *Kind, format string, args ...any) {
	if nodes > 0 {
		l.raised = append(l.raised, raised{kind: kind, text: fmt.Sprintf(format, args...), nodes: nodes})
	}
}

// Describe returns the warnings, the gravest first.
func (l *List) Describe() []api.Warning {
	slices.SortStableFunc(l.raised, func(a, b raised) int { return a.kind.rank - b.kind.rank })
	described := make([]api.Warning, len(l.raised))
	for i, r := range l.raised {
		described[i] = api.Warning{Code: r.kind.code, Severity: r.kind.severity, Text: r.text, Nodes: r.names}
		if head := l.head(r); head != r {
			described[i].PartOf = head.kind.code
		}
	}
	return described
}

// head returns the warning that r is shown under, or r itself.
func (l *List) head(r raised) raised {
	if i := slices.IndexFunc(l.raised, r.isPartOf); i >= 0 {
		return l.head(l.raised[i])
	}
	return r
}

// isPartOf does not let the trouble of a few nodes account for that of more.
func (r raised) isPartOf(other raised) bool {
	return slices.Contains(r.kind.partOf, other.kind) && (other.nodes == 0 || r.nodes <= other.nodes)
}
