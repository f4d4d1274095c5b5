package apiserver

import (
	"context"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/state"
)

// addTypes gives the nodes that a request adds their types in this root's cluster file, as a creation does.
func (s *server) addTypes(ctx context.Context, r *state.Request) error {
	file := s.root.Cluster()
	if r.Kind != state.AddNodes || len(file.Types) == 0 {
		return nil
	}
	return s.inTurn(ctx, func() error {
		names, _ := hostlist.Expand(r.Nodes) // the state refuses a bad list
		for _, t := range file.TypesOf(names) {
			r.Types = append(r.Types, state.NodeType{Nodes: t.Nodes, Sheet: t.Sheet})
		}
		return nil
	})
}
