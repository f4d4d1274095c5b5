package client

import (
	"context"
	"strconv"

	"wattlease/internal/operator/api"
)

// Draw returns what the nodes drew in so many of the last seconds, and what else a meter's reader needs.
func (c *Client) Draw(ctx context.Context, seconds int) (api.Draw, error) {
	return get[api.Draw](ctx, c, "/v1/draw?seconds="+strconv.Itoa(seconds))
}
