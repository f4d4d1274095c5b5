package client

import (
	"context"
	"errors"
	"net/http"

	jsonv2 "github.com/go-json-experiment/json"

	"wattlease/internal/operator/api"
)

// AllNodes is a quicker Nodes, for when all are wanted.
func (c *Client) AllNodes(ctx context.Context) ([]api.Node, error) {
	body, err := c.do(ctx, &call{method: http.MethodGet, path: "/v1/nodes/table"}, c.config.Timeout)
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Cause == "upgrade_unfinished" {
		return c.Nodes(ctx, "", "")
	}
	if err != nil {
		return nil, err
	}
	var table api.NodeTable
	if err := jsonv2.Unmarshal(body, &table); err != nil {
		return nil, err
	}
	return table.Nodes()
}
