package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"wattlease/internal/operator/api"
)

// pollWait is how long one request of WaitDone is held.
const pollWait = 5 * time.Second

// Change returns once a change is saved or refused. OutcomeOf classifies its error.
func (c *Client) Change(ctx context.Context, r api.Request) (api.Saved, error) {
	common := r.Common()
	common.RequestID = cmp.Or(common.RequestID, rand.Text())
	r = api.With(r, common)
	data, err := json.Marshal(r)
	if err != nil {
		return api.Saved{}, err
	}
	path, _ := api.Route(r)
	request := &call{method: http.MethodPost, path: path, body: data, change: !common.DryRun}
	switch r.(type) {
	case api.StartJob:
		request.edge = runStart
	case api.EndJob, api.ReconcileJobs: // the jobs that a list starts had begun before it was made
		request.edge = runEnd
	}
	return decode[api.Saved](c.do(ctx, request, c.config.Timeout))
}

// Progress says whether the change saved at a revision is enforced, after waiting
// up to wait for that.
func (c *Client) Progress(ctx context.Context, revision uint64, wait time.Duration) (api.Progress, error) {
	path := fmt.Sprintf("/v1/revisions/%d?wait_ms=%d", revision, wait.Milliseconds())
	return decode[api.Progress](c.do(ctx, &call{method: http.MethodGet, path: path}, wait+c.config.Timeout))
}

// WaitDone returns once the change saved at a revision is in force on every node
// concerned, has been replaced by one that may not be yet, or is too old for the roots
// to know which. It outlasts any outage, so give ctx a deadline.
func (c *Client) WaitDone(ctx context.Context, revision uint64) (api.Progress, error) {
	for ctx.Err() == nil {
		progress, err := c.Progress(ctx, revision, pollWait)
		if _, outage := errors.AsType[*NoAnswerError](err); outage {
			continue
		}
		if err != nil || progress.Done() {
			return progress, err
		}
	}
	return api.Progress{Revision: revision}, ctx.Err()
}
