package apiserver

import (
	"context"

	"wattlease/internal/operator/api"
)

func (s *server) nodeTable(ctx context.Context, _ *struct{}) (*answer[api.NodeTable], error) {
	return buildAnswer(ctx, s, func(d *detail) (api.NodeTable, error) {
		nodes, _ := d.Nodes(nil, "") // no name can be unknown
		return api.Tabulate(nodes), nil
	})
}
