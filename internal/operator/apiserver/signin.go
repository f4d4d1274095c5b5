package apiserver

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/dial"
	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/operator/signin"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// The leader takes each step of a sign-in for the client, since a browser may not call most providers. That
// writes nothing to the log, and holds nothing that another call needs while the provider is asked.

const (
	signInPath       = "/v1/sign-in"
	startSignInPath  = signInPath + "/start"
	finishSignInPath = signInPath + "/finish"
)

// signInRate bounds, for each address, the calls that anybody can have a root make to the provider.
var signInRate = limit.Rate{PerSecond: 20, Burst: 100, Together: 3}

func (s *server) registerSignIn() {
	registerOpen(s, http.MethodGet, signInPath, "get_sign_in", "Whether this root has a provider at which people can sign in", func(context.Context, *none) (api.SignInOffer, error) {
		_, err := os.Stat(s.root.Cluster().SignInFile())
		return api.SignInOffer{Offered: !errors.Is(err, fs.ErrNotExist)}, nil
	})
	registerOpen(s, http.MethodPost, startSignInPath, "start_sign_in", "Get a code for a person to approve at the provider", s.startSignIn)
	registerOpen(s, http.MethodPost, finishSignInPath, "finish_sign_in", "Get a session, once the code has been approved", s.finishSignIn)
	post(s, "/v1/sign-out", state.SignOut, "End the caller's session", func(*api.SignOut, *state.Request) {})
}

// registerOpen registers a call that needs no token.
func registerOpen[In, Out any](s *server, method, path, id, summary string, serve func(context.Context, *In) (Out, error)) {
	op := huma.Operation{OperationID: id, Method: method, Path: path, Summary: summary, Description: "Needs no token.", Security: []map[string][]string{{}}, MaxBodyBytes: smallBody}
	huma.Register(s.api, withSchema[Out](s, op), func(ctx context.Context, in *In) (*huma.StreamResponse, error) {
		value, err := serve(ctx, in)
		if err != nil {
			return nil, s.undone(err)
		}
		return encode(value).response(), nil
	})
}

func (s *server) startSignIn(ctx context.Context, _ *none) (code api.SignInCode, _ error) {
	err := s.withProvider(ctx, func(ctx context.Context, p *signin.Provider, _ *overview.Stamp) (err error) {
		code, err = p.Start(ctx)
		return err
	})
	if errors.Is(err, signin.ErrNoAnswer) {
		return code, problemf(api.CodeRefused, "%v. Tokens and earlier sessions still work", err)
	}
	return code, s.signInProblem(err, api.CodeRefused)
}

func (s *server) finishSignIn(ctx context.Context, in *struct{ Body api.FinishSignIn }) (signed api.SignedIn, _ error) {
	err := s.withProvider(ctx, func(ctx context.Context, p *signin.Provider, seen *overview.Stamp) error {
		person, err := p.Finish(ctx, in.Body.DeviceCode, seen.TokenTime)
		if err != nil {
			return err
		}
		session := signin.Session{Person: person, At: seen.TokenTime.UnixMilli(), Expires: seen.TokenTime.Add(p.SessionLength()).UnixMilli(), Epoch: seen.Epoch, Revision: seen.Revision}
		signed.Token = s.sessions.key.Sign(session)
		c, _ := s.credentialOf(signed.Token)
		signed.Account = new(overview.DescribeAccount(c.sessionAccount()))
		s.sessions.note(c)
		s.log.Info("a person signed in", "actor", signed.Account.Name, "role", person.Role, "until", signed.Account.Expires)
		return nil
	})
	if errors.Is(err, signin.ErrPending) || errors.Is(err, signin.ErrSlowDown) || errors.Is(err, signin.ErrNoAnswer) {
		return api.SignedIn{Waiting: err.Error(), SlowDown: errors.Is(err, signin.ErrSlowDown)}, nil
	}
	return signed, s.signInProblem(err, api.CodeForbidden)
}

// signInProblem logs the provider's refusals, and gives them a code.
func (s *server) signInProblem(err error, code string) error {
	if _, coded := errors.AsType[*api.Problem](err); err == nil || coded {
		return err
	}
	if s.deniedReads.admit("a person signing in") {
		s.log.Warn("a sign-in failed", "error", err)
	}
	return problemf(code, "%v", err)
}

// withProvider takes a step of a sign-in, if the cluster's state allows sessions.
func (s *server) withProvider(ctx context.Context, step func(context.Context, *signin.Provider, *overview.Stamp) error) error {
	if _, taken := s.signIns.Take(limit.ConnOf(ctx).Address, 1, 0); !taken {
		return overLimit(ctx, "too many sign-ins are under way")
	}
	id := s.root.Replicas().ID
	config, err := s.root.Cluster().SignIn()
	if errors.Is(err, fs.ErrNotExist) {
		return problemf(api.CodeRefused, "sign-in is not set up: root %d has no roots/sign-in.yaml. Use a token, or ask an admin to put that file on every root", id)
	} else if err != nil {
		return problemf(api.CodeRefused, "root %d cannot use its file for sign-in: %v", id, err)
	}
	seen, err := s.confirmed.fresh(ctx)
	switch {
	case err != nil:
		return s.undone(err)
	case seen.TokenTime.IsZero():
		return s.undone(root.ErrNoTime)
	case seen.Format < state.Format6: // an older root would deny a session's changes that the others apply
		return problemf(api.CodeRefused, "sign-in needs every root to run the new version; use a token until then")
	case seen.Doubts.Has(state.DoubtKeys):
		return problemf(api.CodeRefused, "the roots were recovered, and nobody can sign in until an admin has said `wattlease confirm`")
	}
	var through dial.Func
	if network := s.root.Network(); network != nil {
		through = network.Dial
	}
	ctx, cancel := context.WithTimeout(ctx, signin.Patience)
	defer cancel()
	p, err := signin.Discover(ctx, config, through)
	if err != nil {
		return err
	}
	return step(ctx, p, seen)
}
