package client

import (
	"context"
	"fmt"

	"wattlease/internal/operator/api"
)

// Draw returns what the nodes drew in so many of the last seconds, and what else a meter's reader needs.
func (c *Client) Draw(ctx context.Context, seconds int, circuits bool) (api.Draw, error) {
	return get[api.Draw](ctx, c, fmt.Sprintf("/v1/draw?seconds=%d&circuits=%v", seconds, circuits))
}
