package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"wattlease/internal/operator/api"
)

// SignIn gets a code, has show tell the person of it, and waits for the approval. The client needs no token.
func (c *Client) SignIn(ctx context.Context, show func(api.SignInCode)) (api.SignedIn, error) {
	code, err := decode[api.SignInCode](c.stepOfSignIn(ctx, "start", nil))
	if err != nil {
		return api.SignedIn{}, err
	}
	show(code)
	body, _ := json.Marshal(api.FinishSignIn{DeviceCode: code.DeviceCode}) // it is only a string
	interval, until := time.Duration(code.IntervalS)*time.Second, time.Now().Add(time.Duration(code.ExpiresInS)*time.Second)
	for {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return api.SignedIn{}, ctx.Err()
		}
		signed, err := decode[api.SignedIn](c.stepOfSignIn(ctx, "finish", body))
		if silence, silent := errors.AsType[*NoAnswerError](err); silent { // the code outlasts an outage of the roots
			signed.Waiting, err = silence.Silence(), nil
		}
		if err != nil || signed.Token != "" {
			return signed, err
		}
		if time.Now().After(until) {
			return signed, &api.Problem{Code: api.CodeForbidden, Message: fmt.Sprintf("the code has expired, and %s; sign in again", signed.Waiting)}
		}
		if signed.SlowDown {
			interval += 5 * time.Second
		}
	}
}

func (c *Client) stepOfSignIn(ctx context.Context, step string, body []byte) ([]byte, error) {
	return c.do(ctx, &call{method: http.MethodPost, path: "/v1/sign-in/" + step, body: body}, api.ProviderWait+c.config.Timeout)
}

// SignOut ends the client's own session. It succeeds if that was ended already, or has expired. Any other refusal of it says nothing of the roots that signed it.
func (c *Client) SignOut(ctx context.Context) error {
	_, err := c.do(ctx, &call{method: http.MethodPost, path: "/v1/sign-out", body: []byte("{}")}, c.config.Timeout)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Cause == api.SessionOver {
		return nil
	}
	return err
}
