package apiserver

import (
	"context"
	"errors"
	"fmt"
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
	err := s.withProvider(ctx, func(ctx context.Context, p *signin.Provider, seen *overview.Stamp) (err error) {
		if code, err = p.Start(ctx); err == nil {
			code.DeviceCode = s.sessions.key.SignCode(signin.Code{Device: code.DeviceCode, Epoch: seen.Epoch, Revision: seen.Revision})
		}
		return err
	})
	if errors.Is(err, signin.ErrNoAnswer) || errors.Is(err, signin.ErrSlowDown) {
		return code, problemf(api.CodeRefused, "%v. Tokens and earlier sessions still work", err)
	}
	return code, s.signInProblem(err, api.CodeRefused)
}

func (s *server) finishSignIn(ctx context.Context, in *struct{ Body api.FinishSignIn }) (signed api.SignedIn, _ error) {
	err := s.withProvider(ctx, func(ctx context.Context, p *signin.Provider, seen *overview.Stamp) error {
		code, isOwn := s.sessions.key.OpenCode(in.Body.DeviceCode)
		if !isOwn || code.Epoch != seen.Epoch {
			return errors.New("the code is not from these roots, or is from before their recovery; sign in again")
		}
		person, err := p.Finish(ctx, code.Device, seen.TokenTime)
		if err != nil {
			return err
		}
		session := signin.Session{Person: person, At: seen.TokenTime.UnixMilli(), Expires: seen.TokenTime.Add(p.SessionLength()).UnixMilli(), Epoch: code.Epoch, Revision: code.Revision}
		token := s.sessions.key.Sign(session)
		c, _ := s.credentialOf(token)
		if c.checkSession(&seen.Machine, seen.Endings, seen.TokenTime) != nil {
			return fmt.Errorf("the sessions of %s were ended after this code was made; sign in again", person.Name)
		}
		signed.Token = token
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
	if _, taken := s.signIns.Take(ctx.Value(signInCallerKey{}).(string), 1, 0); !taken {
		return overLimit(ctx, "too many sign-ins are under way")
	}
	config, err := s.root.Cluster().SignIn()
	if errors.Is(err, fs.ErrNotExist) {
		return problemf(api.CodeRefused, "sign-in is not set up: root %d has no roots/sign-in.yaml. Use a token, or ask an admin to put that file on every root", s.root.Replicas().ID)
	} else if err != nil {
		return s.unusableFile(err)
	}
	seen, err := s.confirmed.fresh(ctx)
	switch {
	case err != nil:
		return s.undone(err)
	case seen.TokenTime.IsZero():
		return s.undone(root.ErrNoTime)
	case seen.Doubts.Has(state.DoubtKeys):
		return problemf(api.CodeRefused, "the roots were recovered, and nobody can sign in until an admin has said `wattlease confirm`")
	}
	var through dial.Func
	if network := s.root.Network(); network != nil {
		through = network.Dial
	}
	web, err := signin.NewClient(config.CAFile, through)
	if err != nil {
		return s.unusableFile(err)
	}
	ctx, cancel := context.WithTimeout(ctx, api.ProviderWait)
	defer cancel()
	p, err := signin.Discover(ctx, config, web)
	if err != nil {
		return err
	}
	return step(ctx, p, seen)
}

// unusableFile gives the cause only to the log, since the caller has no token.
func (s *server) unusableFile(cause error) error {
	if s.deniedReads.admit("a person signing in") {
		s.log.Warn("the file for sign-in cannot be used", "error", cause)
	}
	return problemf(api.CodeRefused, "root %d cannot use its roots/sign-in.yaml; that root's log says why", s.root.Replicas().ID)
}

// signInCallerHeader has the signed address of the caller whose step a root passes on.
const signInCallerHeader = "Wattlease-Sign-In-Caller"

type signInCallerKey struct{}

// namingCaller has the leader charge a step to its caller's address, and not to that of the root which passed it on.
func (s *server) namingCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		address, passedOn := s.sessions.key.OpenCaller(r.Header.Get(signInCallerHeader))
		if !passedOn {
			address = limit.ConnOf(r.Context()).Address
			r.Header.Set(signInCallerHeader, s.sessions.key.SignCaller(address))
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), signInCallerKey{}, address)))
	})
}
