package apiserver

import (
	"context"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// addTypes gives the nodes that a request adds their types in this root's cluster file, as a creation does. It reads the file
// again, since a type for new hardware is written there just before.
func (s *server) addTypes(ctx context.Context, r *state.Request) error {
	if r.Kind != state.AddNodes {
		return nil
	}
	return s.inTurn(ctx, func() error {
		file, err := s.root.Cluster().Reload()
		if err != nil {
			return problemf(api.CodeRefused, "root %d cannot read the types in its cluster file: %v", s.root.Replicas().ID, err)
		}
		names, _ := hostlist.Expand(r.Nodes) // the state refuses a bad list
		for _, t := range file.TypesOf(names) {
			r.Types = append(r.Types, state.NodeType{Nodes: t.Nodes, Sheet: t.Sheet})
		}
		return nil
	})
}
