package signin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/dial"
	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
)

// These bound one answer of the provider's.
const mostBytes, patience = 1 << 20, 5 * time.Second

var errUnprotected = errors.New("only https is trusted")

// NewClient returns one for calls to a provider. through is nil for the machine's own network.
func NewClient(caFile string, through dial.Func) (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: through, DisableKeepAlives: true}
	if caFile != "" {
		data, err := text.Read(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("%s has no certificate", caFile)
		}
	}
	return &http.Client{Transport: wary{transport}, Timeout: patience}, nil
}

// wary goes only to protected addresses, wherever the provider points, and takes only so much from them.
type wary struct{ http.RoundTripper }

func (w wary) RoundTrip(request *http.Request) (*http.Response, error) {
	if !cluster.IsProtected(request.URL) {
		return nil, errUnprotected
	}
	response, err := w.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = http.MaxBytesReader(nil, response.Body, mostBytes)
	isBusy := response.StatusCode == http.StatusTooManyRequests && request.Method != http.MethodPost // post knows what to make of that
	if response.StatusCode >= http.StatusInternalServerError || isBusy {
		_ = response.Body.Close() // the status says enough
		return nil, errors.New(response.Status)
	}
	return response, nil
}

// explain tells a provider that is down from one that is set up wrongly.
func explain(err error) error {
	_, unanswered := errors.AsType[*url.Error](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if unanswered && !untrusted && !errors.Is(err, errUnprotected) || errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	return fmt.Errorf("the provider does not fit sign-in.yaml: %.300s", err.Error())
}

// post sends a form as this client. Package oauth2 would itself poll until the person approves, and would start without the client's secret.
//
// A secret goes in the form if the provider offers that: Dex starts a sign-in with no look at the header, and Okta refuses
// the header beside the client's id. Others offer both ways, and take only the one that the client was registered with.
func (p *Provider) post(ctx context.Context, address string, form url.Values, answer any) error {
	form.Set("client_id", p.config.ClientID)
	var offered struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = p.oidc.Claims(&offered) // with no list, the standard has the secret in the header
	if p.config.ClientSecret != "" && slices.Contains(offered.Methods, "client_secret_post") {
		err := p.send(ctx, address, form, true, answer)
		if !isRefusal(err, "invalid_client") || !slices.Contains(offered.Methods, "client_secret_basic") {
			return err
		}
	}
	return p.send(ctx, address, form, false, answer)
}

// send puts any secret in the form, or else in the header.
func (p *Provider) send(ctx context.Context, address string, form url.Values, inForm bool, answer any) error {
	if inForm {
		form = maps.Clone(form)
		form.Set("client_secret", p.config.ClientSecret)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Accept": {"application/json"}}
	if p.config.ClientSecret != "" && !inForm {
		request.SetBasicAuth(url.QueryEscape(p.config.ClientID), url.QueryEscape(p.config.ClientSecret))
	}
	response, err := p.http.Do(request)
	if err != nil {
		return explain(err)
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusTooManyRequests { // as some providers say slow_down
		return ErrSlowDown
	}
	if err == nil && response.StatusCode != http.StatusOK {
		return refusal(response.Status, body)
	}
	if err == nil {
		err = json.Unmarshal(body, answer)
	}
	if err != nil {
		return explain(err)
	}
	return nil
}

// refusedError is a provider's word on a request that it will not take.
type refusedError struct {
	Code  string `json:"error"`
	Words string `json:"error_description"`
}

func (e refusedError) Error() string {
	return fmt.Sprintf("the provider refused: %.100s: %.300s", e.Code, e.Words)
}

func isRefusal(err error, code string) bool {
	refused, ok := errors.AsType[refusedError](err)
	return ok && refused.Code == code
}

func refusal(status string, body []byte) error {
	var said refusedError
	_ = json.Unmarshal(body, &said) // then the status is all that is known
	switch said.Code {
	case "authorization_pending":
		return ErrPending
	case "slow_down":
		return ErrSlowDown
	case "access_denied":
		return errors.New("the sign-in was declined at the provider")
	case "expired_token", "invalid_grant":
		return errors.New("the code has expired, or has been used; sign in again")
	case "":
		return fmt.Errorf("the provider answered %.100s", status)
	}
	return said
}
