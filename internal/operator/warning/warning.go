// Package warning declares each warning that a status can show, with its severity and its causes.
// The manual's table of warnings and the alert rules are tested against these declarations.
package warning

import (
	"cmp"
	"slices"

	"wattlease/internal/operator/api"
)

// Severity says how soon somebody must look. The gravest comes first.
type Severity int

// The severities are named as the alert rules label them.
const (
	Page   Severity = iota // a limit may be broken, or the machine is held at its floors
	Ticket                 // it can wait for working hours
)

func (s Severity) String() string { return [...]string{"page", "ticket"}[s] }

// Kind is one declared warning.
type Kind struct {
	code     string
	severity Severity
	meaning  string  // its row in the manual
	causes   []*Kind // while one of these is raised, this warning is taken to follow from it
	alert    string  // the alert rule that watches the same condition by other metrics, if there is one
	position int     // in kinds
}

// kinds has every warning, each after its causes.
var kinds []*Kind

func declare(code string, severity Severity, meaning string, causes ...*Kind) *Kind {
	k := &Kind{code: code, severity: severity, meaning: meaning, causes: causes, position: len(kinds)}
	kinds = append(kinds, k)
	return k
}

func (k *Kind) alertedBy(rule string) *Kind {
	k.alert = rule
	return k
}

func gravestFirst(a, b *Kind) int {
	return cmp.Or(cmp.Compare(a.severity, b.severity), cmp.Compare(a.position, b.position))
}

// List collects the warnings of one status. Its zero value is empty.
type List struct{ raised []raised }

type raised struct {
	kind        *Kind
	nodes, text string
}

// Add raises a warning. The hostlist nodes may be empty.
func (l *List) Add(kind *Kind, nodes, text string) {
	l.raised = append(l.raised, raised{kind, nodes, text})
}

// Describe returns the warnings, the gravest first. Each that follows from another names the first cause in that chain.
func (l *List) Describe() []api.Warning {
	slices.SortStableFunc(l.raised, func(a, b raised) int { return gravestFirst(a.kind, b.kind) })
	described := make([]api.Warning, len(l.raised))
	for i, r := range l.raised {
		described[i] = api.Warning{Code: r.kind.code, Severity: r.kind.severity.String(), Text: r.text, Nodes: r.nodes}
		if first := l.firstCause(r.kind); first != r.kind {
			described[i].Cause = first.code
		}
	}
	return described
}

func (l *List) firstCause(kind *Kind) *Kind {
	for _, r := range l.raised {
		if slices.Contains(kind.causes, r.kind) {
			return l.firstCause(r.kind)
		}
	}
	return kind
}
