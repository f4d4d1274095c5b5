package client

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"wattlease/internal/operator/api"
)

// Power returns what the machine drew in some time.
func (c *Client) Power(ctx context.Context, q api.PowerQuery) (api.PowerReport, error) {
	return get[api.PowerReport](ctx, c, "/v1/power?"+queryOf(map[string]any{"since": q.Since, "until": q.Until, "step_s": q.StepS, "zone": q.Zone}))
}

// LimitPeriods says how the draw stood to named limits.
func (c *Client) LimitPeriods(ctx context.Context, q api.LimitQuery) (api.LimitReport, error) {
	return get[api.LimitReport](ctx, c, "/v1/limit?"+queryOf(map[string]any{"name": q.Name, "limit": q.Limit}))
}

// FindRuns returns one page of a search for jobs.
func (c *Client) FindRuns(ctx context.Context, q api.RunQuery) (api.FoundRuns, error) {
	return get[api.FoundRuns](ctx, c, "/v1/runs?"+queryOf(map[string]any{
		"since": q.Since, "until": q.Until, "name": q.Name, "user": q.User, "account": q.Account, "nodes": q.Nodes, "limit": q.Limit, "after": q.After,
	}))
}

// queryOf leaves out the values that are zero.
func queryOf(values map[string]any) string {
	query := url.Values{}
	for name, value := range values {
		if t, isTime := value.(time.Time); isTime && !t.IsZero() {
			query.Set(name, t.Format(time.RFC3339Nano))
		} else if !isTime && value != "" && value != 0 && value != int64(0) {
			query.Set(name, fmt.Sprint(value))
		}
	}
	return query.Encode()
}
