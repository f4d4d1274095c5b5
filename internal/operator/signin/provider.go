package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
)

// These say that a sign-in is not over, so that it is worth asking again.
var (
	ErrPending  = errors.New("the person has not yet approved")
	ErrSlowDown = errors.New("the provider wants to be asked less often")
	ErrNoAnswer = errors.New("the provider does not answer")
)

// Provider takes one step of the device flow, RFC 8628. Nothing is kept between steps, so any root can take
// the next, and a new file or new signing keys count at once.
type Provider struct {
	config *cluster.SignIn
	http   *http.Client
	oidc   *oidc.Provider
}

// Discover asks the issuer for its addresses.
func Discover(ctx context.Context, config *cluster.SignIn, web *http.Client) (_ *Provider, err error) {
	p := &Provider{config: config, http: web}
	if p.oidc, err = oidc.NewProvider(oidc.ClientContext(ctx, p.http), config.Issuer); err != nil {
		return nil, explain(err)
	}
	if p.oidc.Endpoint().DeviceAuthURL == "" {
		return nil, fmt.Errorf("%s does not offer the device flow", config.Issuer)
	}
	return p, nil
}

// Start gets a code for the person to approve.
func (p *Provider) Start(ctx context.Context) (api.SignInCode, error) {
	var answer oauth2.DeviceAuthResponse
	scopes := slices.Sorted(slices.Values(append([]string{oidc.ScopeOpenID}, p.config.Scopes...)))
	ask := func(scopes []string) error {
		return p.post(ctx, p.oidc.Endpoint().DeviceAuthURL, url.Values{"scope": {strings.Join(slices.Compact(slices.Clone(scopes)), " ")}}, &answer)
	}
	err := ask(scopes)
	if i := slices.Index(scopes, "groups"); i >= 0 && isRefusal(err, "invalid_scope") { // it is a default, but no standard; Keycloak gives groups without it
		err = ask(slices.Delete(scopes, i, i+1))
	}
	if err != nil {
		return api.SignInCode{}, err
	}
	const usualInterval, usualLife = 5, 600
	code := api.SignInCode{
		DeviceCode: answer.DeviceCode, UserCode: answer.UserCode, URL: cmp.Or(answer.VerificationURIComplete, answer.VerificationURI),
		IntervalS: int(cmp.Or(max(answer.Interval, 0), usualInterval)), ExpiresInS: usualLife,
	}
	if !answer.Expiry.IsZero() {
		code.ExpiresInS = int(time.Until(answer.Expiry).Round(time.Second).Seconds())
	}
	if address, err := url.Parse(code.URL); err != nil || !cluster.IsProtected(address) || code.DeviceCode == "" || code.UserCode == "" {
		return api.SignInCode{}, errors.New("the provider gave no code, or no https address at which to approve it")
	}
	return code, nil
}

// Finish asks once whether a code has been approved, and by whom. now is what the ID token expires by.
func (p *Provider) Finish(ctx context.Context, deviceCode string, now time.Time) (Person, error) {
	var answer struct {
		IDToken     string `json:"id_token"`
		AccessToken string `json:"access_token"`
	}
	form := url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:device_code"}, "device_code": {deviceCode}}
	if err := p.post(ctx, p.oidc.Endpoint().TokenURL, form, &answer); err != nil {
		return Person{}, err
	}
	said, err := p.verify(oidc.ClientContext(ctx, p.http), answer.IDToken, answer.AccessToken, now)
	if err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) || strings.Contains(err.Error(), "fetching keys")) { // package oidc drops the cause's type
		return Person{}, fmt.Errorf("the provider did not answer in time for its keys or its userinfo; sign in again: %.300s", err.Error())
	}
	if err != nil { // the code is used up, so this is final whatever its cause
		return Person{}, fmt.Errorf("the provider's answer is not accepted: %.300s", err.Error())
	}
	return said.person(p.config)
}

func (p *Provider) verify(ctx context.Context, idToken, accessToken string, now time.Time) (said claims, _ error) {
	token, err := p.oidc.VerifierContext(ctx, &oidc.Config{ClientID: p.config.ClientID, Now: func() time.Time { return now }}).Verify(ctx, idToken)
	if err != nil {
		return nil, err
	}
	if err := token.Claims(&said); err != nil {
		return nil, err
	}
	if party, named := said["azp"]; named && party != p.config.ClientID {
		return nil, errors.New("its ID token was made for another client")
	}
	if said.areEnough(p.config) || p.oidc.UserInfoEndpoint() == "" {
		return said, nil
	}
	// Some providers keep the ID token short, and give the rest only when asked.
	info, err := p.oidc.UserInfo(ctx, oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
	if err != nil {
		return nil, fmt.Errorf("its ID token lacks a claim that is needed, and its userinfo failed: %w", err)
	}
	if info.Subject != token.Subject {
		return nil, errors.New("its userinfo is somebody else's")
	}
	more := claims{}
	err = info.Claims(&more)
	if email, named := said["email"]; named && email != more["email"] { // or the word on one address would vouch for another
		delete(more, "email_verified")
	}
	maps.Copy(more, said)
	return more, err
}

// SessionLength returns how long a sign-in at this provider lasts.
func (p *Provider) SessionLength() time.Duration { return p.config.Session }
