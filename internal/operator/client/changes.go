package client

import (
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

// change returns once a change is saved or refused. OutcomeOf classifies its error.
func (c *Client) change(ctx context.Context, path string, body interface{ Common() *api.Change }) (api.Saved, error) {
	return c.changeSince(ctx, time.Now(), path, body)
}

func (c *Client) changeSince(ctx context.Context, began time.Time, path string, body interface{ Common() *api.Change }) (api.Saved, error) {
	common := body.Common()
	if common.RequestID == "" {
		common.RequestID = rand.Text()
	}
	data, err := json.Marshal(body)
	if err != nil {
		return api.Saved{}, err
	}
	request := &call{method: http.MethodPost, path: path, body: data, change: !common.DryRun, began: began}
	answer, err := c.do(ctx, request, c.config.Timeout)
	if err == nil && request.change {
		c.saved.Store(true)
	} else if OutcomeOf(err) == Unknown && request.maybeSaved() {
		c.doubted.Store(true)
	}
	return decode[api.Saved](answer, err)
}

// SetCap changes the cap.
func (c *Client) SetCap(ctx context.Context, r api.SetCap) (api.Saved, error) {
	return c.change(ctx, "/v1/cap", &r)
}

// AddLimit holds the machine under a named limit for some time.
func (c *Client) AddLimit(ctx context.Context, r api.AddLimit) (api.Saved, error) {
	return c.change(ctx, "/v1/limits/add", &r)
}

// ChangeLimit changes a named limit, with no gap.
func (c *Client) ChangeLimit(ctx context.Context, r api.ChangeLimit) (api.Saved, error) {
	return c.change(ctx, "/v1/limits/set", &r)
}

// RemoveLimit ends a named limit.
func (c *Client) RemoveLimit(ctx context.Context, r api.RemoveLimit) (api.Saved, error) {
	return c.change(ctx, "/v1/limits/remove", &r)
}

// ConfirmLimits lets a recovered cluster lease watts under the limits and loads that it has.
func (c *Client) ConfirmLimits(ctx context.Context, r api.ConfirmLimits) (api.Saved, error) {
	return c.change(ctx, "/v1/limits/confirm", &r)
}

// SetLoad gives a meter's reading of another load.
func (c *Client) SetLoad(ctx context.Context, r api.SetLoad) (api.Saved, error) {
	return c.change(ctx, "/v1/loads/set", &r)
}

// RemoveLoad forgets a load.
func (c *Client) RemoveLoad(ctx context.Context, r api.RemoveLoad) (api.Saved, error) {
	return c.change(ctx, "/v1/loads/remove", &r)
}

// SetRamp bounds how fast the machine's draw may rise.
func (c *Client) SetRamp(ctx context.Context, r api.SetRamp) (api.Saved, error) {
	return c.change(ctx, "/v1/ramp", &r)
}

// SetFeed changes the feed.
func (c *Client) SetFeed(ctx context.Context, r api.SetFeed) (api.Saved, error) {
	return c.change(ctx, "/v1/feed", &r)
}

// SetFloor changes the floor of some nodes.
func (c *Client) SetFloor(ctx context.Context, r api.SetFloor) (api.Saved, error) {
	return c.change(ctx, "/v1/floors", &r)
}

// Move puts nodes in an enclave.
func (c *Client) Move(ctx context.Context, r api.Move) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/move", &r)
}

// AddNodes registers nodes.
func (c *Client) AddNodes(ctx context.Context, r api.AddNodes) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/add", &r)
}

// SetNodes changes what is registered of some nodes' hardware.
func (c *Client) SetNodes(ctx context.Context, r api.SetNodes) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/set", &r)
}

// NodesOff frees the floors of nodes that have been powered down.
func (c *Client) NodesOff(ctx context.Context, r api.NodesOff) (api.Saved, error) {
	return c.NodesOffSince(ctx, time.Now(), r)
}

// NodesOffSince is NodesOff for a caller that began earlier. It is refused if one of the nodes has been switched on since.
func (c *Client) NodesOffSince(ctx context.Context, began time.Time, r api.NodesOff) (api.Saved, error) {
	return c.changeSince(ctx, began, "/v1/nodes/off", &r)
}

// NodesOn reserves the floors of nodes that are off, before they are powered up.
func (c *Client) NodesOn(ctx context.Context, r api.NodesOn) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/on", &r)
}

// RevokeKeys ends nodes' keys.
func (c *Client) RevokeKeys(ctx context.Context, r api.RevokeKeys) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/revoke-key", &r)
}

// RotateKey ends a node's key. The answer has the new one.
func (c *Client) RotateKey(ctx context.Context, r api.RotateKey) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/rotate-key", &r)
}

// RemoveNodes gives up nodes.
func (c *Client) RemoveNodes(ctx context.Context, r api.RemoveNodes) (api.Saved, error) {
	return c.change(ctx, "/v1/nodes/remove", &r)
}

// CreateEnclave is Move to a name that must be new.
func (c *Client) CreateEnclave(ctx context.Context, r api.Move) (api.Saved, error) {
	return c.change(ctx, "/v1/enclaves/create", &r)
}

// SplitEnclave halves an enclave.
func (c *Client) SplitEnclave(ctx context.Context, r api.SplitEnclave) (api.Saved, error) {
	return c.change(ctx, "/v1/enclaves/split", &r)
}

// MergeEnclaves joins enclaves.
func (c *Client) MergeEnclaves(ctx context.Context, r api.MergeEnclaves) (api.Saved, error) {
	return c.change(ctx, "/v1/enclaves/merge", &r)
}

// EndEnclave spreads an enclave's nodes over the others.
func (c *Client) EndEnclave(ctx context.Context, r api.EndEnclave) (api.Saved, error) {
	return c.change(ctx, "/v1/enclaves/end", &r)
}

// AddCircuit gives some nodes a limit of their own.
func (c *Client) AddCircuit(ctx context.Context, r api.AddCircuit) (api.Saved, error) {
	return c.change(ctx, "/v1/circuits/add", &r)
}

// SetLimit changes a circuit's limit.
func (c *Client) SetLimit(ctx context.Context, r api.SetLimit) (api.Saved, error) {
	return c.change(ctx, "/v1/circuits/set", &r)
}

// RemoveCircuit ends a circuit.
func (c *Client) RemoveCircuit(ctx context.Context, r api.RemoveCircuit) (api.Saved, error) {
	return c.change(ctx, "/v1/circuits/remove", &r)
}

// ImportCircuits adds and changes many circuits as one change.
func (c *Client) ImportCircuits(ctx context.Context, r api.ImportCircuits) (api.Saved, error) {
	return c.change(ctx, "/v1/circuits/import", &r)
}

// ConfirmCircuits lets a recovered cluster lease watts under the circuits that it has.
func (c *Client) ConfirmCircuits(ctx context.Context, r api.ConfirmCircuits) (api.Saved, error) {
	return c.change(ctx, "/v1/circuits/confirm", &r)
}

// StartJob announces a job.
func (c *Client) StartJob(ctx context.Context, r api.StartJob) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/start", &r)
}

// EndJob announces a job's end.
func (c *Client) EndJob(ctx context.Context, r api.EndJob) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/end", &r)
}

// ClearJob clears away a job that is long over.
func (c *Client) ClearJob(ctx context.Context, r api.ClearJob) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/clear", &r)
}

// SetJobPriority changes a running job's priority for good.
func (c *Client) SetJobPriority(ctx context.Context, r api.SetJobPriority) (api.Saved, error) {
	return c.change(ctx, "/v1/jobs/priority", &r)
}

// CreateToken makes an account.
func (c *Client) CreateToken(ctx context.Context, r api.CreateToken) (api.Saved, error) {
	return c.change(ctx, "/v1/tokens/create", &r)
}

// ConfirmTokens lets the tokens and nodes' keys that a recovery has kept work again.
func (c *Client) ConfirmTokens(ctx context.Context, r api.ConfirmTokens) (api.Saved, error) {
	return c.change(ctx, "/v1/tokens/confirm", &r)
}

// RevokeToken ends an account.
func (c *Client) RevokeToken(ctx context.Context, r api.RevokeToken) (api.Saved, error) {
	return c.change(ctx, "/v1/tokens/revoke", &r)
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
