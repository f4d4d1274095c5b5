package apiserver

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// A circuit's name stands for its nodes in any hostlist, unless a node has that name too. The names are replaced
// before a request is saved, so the history says which nodes were meant, whatever becomes of the circuit.

// nodesOf replaces the names of circuits in a hostlist by those of their registered nodes, and if asked, of removed ones whose floors are reserved.
func (s *server) nodesOf(ctx context.Context, list string, withReserved bool) (string, error) {
	wired, err := s.wiredTo(ctx, list)
	if err != nil || wired == list {
		return wired, err
	}
	var removed map[string]bool
	if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) { removed = r.State().VacantNames(!withReserved) }); err != nil || len(removed) == 0 {
		return wired, err
	}
	_ = hostlist.Each(list, func(name []byte) { delete(removed, string(name)) }) // one that was typed is still refused
	var names []string
	_ = hostlist.Each(wired, func(name []byte) { // both lists have been counted
		if !removed[string(name)] {
			names = append(names, string(name))
		}
	})
	return cmp.Or(hostlist.Compress(names), wired), nil // an empty list would stand for all nodes
}

// wiredTo replaces the names of circuits in a hostlist by all their members, removed nodes too.
// It refuses one that then names more nodes than a cluster can have.
func (s *server) wiredTo(ctx context.Context, list string) (string, error) {
	lists, err := s.resolve(ctx, s.latestStamp().CircuitNodes, list)
	if err != nil {
		return "", err
	}
	_, err = countNodes(lists[0])
	return lists[0], err
}

// replaceCircuitNames lets a row of an import name the file's other circuits too. A scheduler names only nodes, and may have some that are not ours.
func (s *server) replaceCircuitNames(ctx context.Context, r *state.Request) (err error) {
	switch {
	case r.Nodes == "" || r.Kind == state.RotateKey || callerOf(ctx).Role == api.RoleScheduler:
	case r.Kind == state.AddCircuit || r.Kind == state.AddNodes || r.Kind == state.RevokeKeys:
		r.Nodes, err = s.wiredTo(ctx, r.Nodes)
	default:
		r.Nodes, err = s.nodesOf(ctx, r.Nodes, r.Kind == state.NodesOff || r.Kind == state.ClearDevices)
	}
	if r.Kind != state.ImportCircuits {
		return err
	}
	circuits, lists := hostlist.Groups{}, make([]string, len(r.Circuits))
	maps.Copy(circuits, s.latestStamp().CircuitNodes)
	for i, c := range r.Circuits {
		circuits[c.Name], lists[i] = c.Nodes, c.Nodes
	}
	lists, err = s.resolve(ctx, circuits, lists...)
	for i, list := range lists {
		r.Circuits[i].Nodes = list
	}
	return err
}

// resolve visits the loop only for lists that name a circuit.
func (s *server) resolve(ctx context.Context, circuits hostlist.Groups, lists ...string) ([]string, error) {
	if len(circuits) == 0 {
		return lists, nil
	}
	resolved, err := s.resolveCounted(ctx, circuits, lists)
	if err == nil && !slices.Equal(resolved, lists) {
		circuits = maps.Clone(circuits)
		if err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
			maps.DeleteFunc(circuits, func(name, _ string) bool { return r.State().HasFloor(name) || r.State().OffNode(name) != nil })
		}); err != nil {
			return nil, err
		}
		resolved, err = s.resolveCounted(ctx, circuits, lists)
	}
	return resolved, err
}

// resolveCounted counts the lists before it expands any. Short ones wait for no turn, so heavy reads hold up no usual change.
func (s *server) resolveCounted(ctx context.Context, circuits hostlist.Groups, lists []string) (resolved []string, _ error) {
	const mostOutOfTurn = 256 << 10 // bytes of names
	size := 0
	for _, list := range lists {
		count, _ := hostlist.Count(list) // Resolve leaves a malformed list as it is
		if count > state.MaxNodes {
			return lists, nil // every caller refuses such a list, in its own words
		}
		size += count * min(len(list), hostlist.MaxNameLength)
	}
	work := func() (err error) {
		if resolved, err = circuits.Resolve(lists...); err != nil {
			return problemf(api.CodeInvalid, "%v", err)
		}
		return nil
	}
	var err error
	if size <= mostOutOfTurn {
		err = work()
	} else {
		err = s.inTurn(ctx, work)
	}
	return resolved, err
}
