package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// maxListed bounds the work on a sheet. It is twice the names that circuits can have in all, since remarks count too.
const maxListed = 2 * state.MaxNodes * state.MaxDepth

var errTooManyListed = fmt.Errorf("the sheet lists more than %d nodes in all; check the ranges", maxListed)

// resolver works out what a sheet's lists name. Only the cluster can say whether gpu1-gpu4 or r1 is a node.
type resolver struct {
	*sheet
	isNode map[string]bool
	kept   map[string]*sheetCircuit // the cluster's circuits that the import leaves as they are

	resolved map[*sheetCircuit][]string // nil while a circuit's own lists are being resolved
	listed   int
}

// resolve returns the sheet's circuits with plain hostlists, and notes the registered nodes that would be in no circuit.
func (s *sheet) resolve(registered []string, existing []api.Circuit, prune bool) ([]api.ListedCircuit, error) {
	r := resolver{sheet: s, isNode: map[string]bool{}, kept: map[string]*sheetCircuit{}, resolved: map[*sheetCircuit][]string{}}
	for _, name := range registered {
		r.isNode[name] = true
	}
	outside := maps.Clone(r.isNode)
	for _, c := range existing {
		stays := !prune && s.byName[c.Name] == nil
		if stays {
			r.kept[c.Name] = &sheetCircuit{name: c.Name, lists: []sheetList{{text: c.Members}}}
		}
		_ = hostlist.Each(c.Members, func(name []byte) { // the roots have taken it
			r.isNode[string(name)] = true // even if it has been removed
			if stays {
				delete(outside, string(name))
			}
		})
	}
	var circuits []api.ListedCircuit
	for _, c := range s.circuits {
		nodes, err := r.nodesOf(c)
		if err != nil {
			return nil, err
		}
		for _, name := range nodes {
			delete(outside, name)
		}
		circuits = append(circuits, api.ListedCircuit{Name: c.name, Nodes: hostlist.Compress(nodes), LimitW: int64(c.limit)})
	}
	for _, c := range s.circuits {
		if err := r.checkSpills(c); err != nil {
			return nil, err
		}
	}
	if len(outside) > 0 {
		s.notes = append(s.notes, "these nodes are in no circuit, so only the cap limits them: "+hostlist.Brief(slices.Sorted(maps.Keys(outside))))
	}
	return circuits, nil
}

// nodesOf returns a circuit's nodes in order.
func (r *resolver) nodesOf(c *sheetCircuit) ([]string, error) {
	nodes, begun := r.resolved[c]
	if begun && nodes == nil {
		return nil, fmt.Errorf("circuit %s is listed inside itself", c.name)
	}
	if begun {
		return nodes, nil
	}
	r.resolved[c] = nil
	for _, list := range c.lists {
		more, err := r.expand(list.text)
		if _, placed := errors.AsType[listError](err); err != nil && !placed {
			err = listError{fmt.Errorf("line %d: circuit %s: %w", list.line, c.name, err)}
		}
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, more...)
	}
	if len(nodes) == 0 {
		return nil, listError{fmt.Errorf("line %d: circuit %s names no node", c.lists[0].line, c.name)}
	}
	slices.Sort(nodes)
	for i := 1; i < len(nodes); i++ {
		if nodes[i] == nodes[i-1] {
			return nil, listError{fmt.Errorf("line %d: circuit %s names node %s twice", c.lists[0].line, c.name, nodes[i])}
		}
	}
	r.resolved[c] = nodes
	return nodes, nil
}

// listError names its line, which may be that of a rack within the circuit that was asked for.
type listError struct{ error }

// checkSpills refuses a list that goes on in the next column, as one with no quotes does.
func (r *resolver) checkSpills(c *sheetCircuit) error {
	for i, list := range c.lists {
		if i > 0 && list.next == c.lists[i-1].next {
			continue
		}
		names, _ := r.namesIn(list.next) // A remark need not be a list.
		if r.listed += len(names); r.listed > maxListed {
			return errTooManyListed
		}
		if len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !r.liesOutside(name, r.resolved[c]) }) {
			return fmt.Errorf("line %d: circuit %s: its list seems to go on in the next column, with %.40q; put the whole list in quotes, or move that column", list.line, c.name, list.next)
		}
	}
	return nil
}

// liesOutside reports whether a name is that of a node or circuit which shares nothing with some nodes.
func (r *resolver) liesOutside(name string, nodes []string) bool {
	others, _ := r.standsFor(name) // Every circuit has been resolved.
	if len(others) == 0 || !r.isNode[others[0]] {
		return false
	}
	// Circuits are nested or disjoint, so one node of each tells.
	_, inside := slices.BinarySearch(nodes, others[0])
	_, around := slices.BinarySearch(others, nodes[0])
	return !inside && !around
}

// standsFor returns a circuit's nodes in order, and any other name as it is. The roots refuse those that are unknown.
func (r *resolver) standsFor(name string) ([]string, error) {
	if c := cmp.Or(r.byName[name], r.kept[name]); c != nil && !r.isNode[name] {
		return r.nodesOf(c)
	}
	return []string{name}, nil
}

// listItem matches what lies between a list's commas, semicolons and line breaks.
var listItem = regexp.MustCompile(`(?:\[[^]]*]|[^,;\n])+`)

// expand returns the nodes of a list of nodes and circuits.
func (r *resolver) expand(list string) (nodes []string, _ error) {
	if r.isNode[list] {
		return []string{list}, nil
	}
	for _, item := range listItem.FindAllString(list, -1) {
		names, err := r.namesIn(strings.TrimSpace(item))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			members, err := r.standsFor(name)
			if r.listed += len(members); r.listed > maxListed {
				err = errTooManyListed
			}
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, members...)
		}
	}
	return nodes, nil
}

// namesIn reads one name, which may have spaces if it is a circuit's; or a range as people write it; or hostlists with spaces between them.
func (r *resolver) namesIn(item string) (names []string, _ error) {
	if name := circuitName(item); r.isNode[item] || r.byName[name] != nil || r.kept[name] != nil {
		return []string{name}, nil
	}
	if bracketed, ok := hostlist.FromRange(item); ok {
		return hostlist.Expand(circuitName(bracketed)) // It may be "Rack 1 - Rack 4".
	}
	words, err := hostlist.Expand(item)
	if err != nil || strings.Contains(item, "[") || len(words) <= 1 {
		return words, err
	}
	for _, word := range words {
		more, err := r.namesIn(word)
		if names = append(names, more...); err != nil || len(names) > maxListed {
			return nil, cmp.Or(err, errTooManyListed)
		}
	}
	return names, nil
}
