package client

import (
	"context"

	"wattlease/internal/operator/api"
)

// Accounting returns the roots' time, and the bookmark that DateRuns last saved.
func (c *Client) Accounting(ctx context.Context) (api.Accounting, error) {
	return get[api.Accounting](ctx, c, "/v1/accounting")
}

// DateRuns says when jobs really ran.
func (c *Client) DateRuns(ctx context.Context, r api.DateRuns) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/dates", &r)
}
