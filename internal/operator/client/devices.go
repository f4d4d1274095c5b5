package client

import (
	"context"

	"wattlease/internal/operator/api"
)

// TestDevices has the next load on some nodes test their devices.
func (c *Client) TestDevices(ctx context.Context, r api.Devices) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/test", &r)
}

// ClearDevices ends the quarantines and tests of some nodes' devices.
func (c *Client) ClearDevices(ctx context.Context, r api.Devices) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/clear", &r)
}
