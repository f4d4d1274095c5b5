package client

import (
	"context"
	"net/url"

	"wattlease/internal/operator/api"
)

// WhyJob is Why for a job's id, whatever else has that name.
func (c *Client) WhyJob(ctx context.Context, id string) (api.Why, error) {
	return get[api.Why](ctx, c, "/v1/why?kind=job&subject="+url.QueryEscape(id))
}
