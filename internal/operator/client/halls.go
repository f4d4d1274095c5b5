package client

import (
	"context"
	"net/url"

	"wattlease/internal/operator/api"
)

// AddHall has a site reserve a base for a new hall.
func (c *Client) AddHall(ctx context.Context, r api.SetBase) (api.Saved, error) {
	return c.change(ctx, "/v1/halls/add", &r)
}

// SetBase changes a hall's base.
func (c *Client) SetBase(ctx context.Context, r api.SetBase) (api.Saved, error) {
	return c.change(ctx, "/v1/halls/base", &r)
}

// SetMinimum changes a hall's minimum.
func (c *Client) SetMinimum(ctx context.Context, r api.SetMinimum) (api.Saved, error) {
	return c.change(ctx, "/v1/halls/minimum", &r)
}

// RemoveHall has a site forget a hall.
func (c *Client) RemoveHall(ctx context.Context, r api.RemoveHall) (api.Saved, error) {
	return c.change(ctx, "/v1/halls/remove", &r)
}

// Ticket returns what a cluster needs to join a site as that hall.
func (c *Client) Ticket(ctx context.Context, hall string) (api.Ticket, error) {
	return get[api.Ticket](ctx, c, "/v1/ticket?hall="+url.QueryEscape(hall))
}

// JoinSite makes the cluster a hall.
func (c *Client) JoinSite(ctx context.Context, r api.JoinSite) (api.Saved, error) {
	return c.change(ctx, "/v1/site/join", &r)
}

// LeaveSite takes a hall out of its site.
func (c *Client) LeaveSite(ctx context.Context, r api.LeaveSite) (api.Saved, error) {
	return c.change(ctx, "/v1/site/leave", &r)
}
