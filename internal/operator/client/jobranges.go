package client

import (
	"context"
	"fmt"
	"net/url"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// SetJobRange gives a running job a minimum or a maximum for each node.
func (c *Client) SetJobRange(ctx context.Context, r api.SetJobRange) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/set", &r)
}

// CheckJob asks what a job would get if it started now.
func (c *Client) CheckJob(ctx context.Context, r api.CheckJob) (api.JobCheck, error) {
	if names, err := hostlist.Expand(r.Nodes); err == nil {
		r.Nodes = hostlist.Compress(names)
	}
	query := url.Values{"nodes": {r.Nodes}, "want_w": {fmt.Sprint(r.WantW)}, "priority": {r.Priority}, "for_s": {fmt.Sprint(r.ForS)}}.Encode()
	if len(query) > maxQuery {
		return api.JobCheck{}, fmt.Errorf("a check takes a hostlist of about %d bytes; name fewer nodes, or as many that lie together", maxQuery*2/3)
	}
	return get[api.JobCheck](ctx, c, "/v1/jobs/check?"+query)
}
