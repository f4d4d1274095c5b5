// Package bmc speaks Redfish to one baseboard management controller: it logs in, finds a node's
// power limits, and reads and sets them. It knows nothing of leases.
package bmc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stmcginnis/gofish"
	"github.com/stmcginnis/gofish/schemas"

	"wattlease/internal/base/text"
)

const (
	// maxConnections leaves the rest of a BMC's few connections to its other users.
	maxConnections = 2
	// maxBody is several times the largest resource that has been seen.
	maxBody = 1 << 20
	// SlowCall is for calls that nothing urgent waits for. Old BMCs take 8 s over a read.
	SlowCall = 30 * time.Second

	serviceRoot = "/redfish/v1/"
)

// Access says how to reach a BMC.
type Access struct {
	URL          string // scheme and host
	User         string
	PasswordFile string
	Basic        bool // the password goes with each request, and there is no session
	TLS          *tls.Config
	Dial         func(ctx context.Context, network, address string) (net.Conn, error) // if set, it takes the place of TCP
}

// Client is safe for concurrent use. The nodes behind one BMC share it.
type Client struct {
	access Access
	http   *http.Client
	login  login

	calls, leisurely turns // see attempt and getAtLeisure
}

// turns lets only so many goroutines go on at once.
type turns chan struct{}

func (t turns) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return explain(ctx.Err())
	}
}

func (t turns) end() { <-t }

// NewClient connects to nothing yet. If loginFile is not "", a session or a refused password outlives the process in it.
func NewClient(access Access, loginFile string) *Client {
	transport := &http.Transport{
		DialContext: dial, TLSClientConfig: access.TLS, TLSHandshakeTimeout: SlowCall, DisableCompression: true,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, MaxResponseHeaderBytes: 64 << 10,
	}
	if access.Dial != nil {
		transport.DialContext = access.Dial
	}
	// A redirect would take the password or the token elsewhere.
	stayHere := func(r *http.Request, before []*http.Request) error {
		if first := before[0]; r.URL.Host != first.URL.Host || r.URL.Scheme != first.URL.Scheme || r.Method != first.Method || len(before) > 2 {
			return http.ErrUseLastResponse
		}
		return nil
	}
	c := &Client{access: access, http: &http.Client{Transport: bounded{transport}, CheckRedirect: stayHere}}
	c.calls, c.leisurely = make(turns, maxConnections), make(turns, maxConnections-1)
	c.login.load(loginFile)
	return c
}

// dial makes a connection that is reset when it is closed. The kernel would otherwise go on sending a write that has been given up.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: SlowCall / 3}).DialContext(ctx, network, address)
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // it fails only on a connection that is of no use anyway
	}
	return conn, err
}

// bounded ends every answer at maxBody. That of an error ends where it breaks off, or gofish would drop its status.
type bounded struct{ *http.Transport }

func (b bounded) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := b.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if response.Body = http.MaxBytesReader(nil, response.Body, maxBody); response.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(response.Body)
		response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(message))
	}
	return response, nil
}

// StatusError is an answer other than a success.
type StatusError struct {
	Status  int
	Message string
}

func (e *StatusError) Error() string {
	return strings.TrimSuffix(fmt.Sprintf("the BMC answered %d %s: %s", e.Status, http.StatusText(e.Status), e.Message), ": ")
}

func statusOf(err error) int {
	if e, ok := errors.AsType[*StatusError](err); ok {
		return e.Status
	}
	return 0
}

// ErrSilent is in each error that means that the BMC gave no answer at all.
var ErrSilent = errors.New("no answer from the BMC")

// explain turns one of gofish's errors into one of this package's.
func explain(err error) error {
	if answer, ok := errors.AsType[*schemas.Error](err); ok && answer.HTTPReturnedStatusCode != 0 {
		message := answer.Message
		if len(answer.ExtendedInfos) > 0 {
			message = cmp.Or(answer.ExtendedInfos[0].Message, answer.ExtendedInfos[0].MessageID, message)
		}
		return &StatusError{answer.HTTPReturnedStatusCode, fmt.Sprintf("%.200s", text.Printable(strings.TrimSpace(message)))}
	}
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("its certificate is not trusted (%w); name its authority with ca_file, or the certificate itself with pinned_file", untrusted.Err)
	}
	if call, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("%w: %w", ErrSilent, call.Err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", ErrSilent, err)
	}
	return err
}

// Get decodes a resource, and returns the ETag in its header, if it has one.
func (c *Client) Get(ctx context.Context, path string, into any) (etag string, err error) {
	path, _, _ = strings.Cut(path, "#")
	if !strings.HasPrefix(path, "/redfish/") { // appended to the BMC's address, anything else could name another host
		return "", fmt.Errorf("the link %.80q leads out of the BMC's Redfish service", path)
	}
	err = c.authorized(ctx, func(api *gofish.APIClient, headers map[string]string) error {
		response, err := api.GetWithHeaders(path, headers)
		if err != nil {
			return explain(err)
		}
		defer response.Body.Close()
		etag = response.Header.Get("ETag")
		return decode(response, into)
	})
	if err != nil {
		return "", fmt.Errorf("%s: %w", text.Printable(path), err)
	}
	return etag, nil
}

// getAtLeisure is Get for a resource that nothing urgent waits for, and that may be slow. One connection stays free for the limits.
func (c *Client) getAtLeisure(ctx context.Context, path string, into any) error {
	if err := c.leisurely.take(ctx); err != nil {
		return err
	}
	defer c.leisurely.end()
	ctx, cancel := context.WithTimeout(ctx, SlowCall)
	defer cancel()
	_, err := c.Get(ctx, path, into)
	return err
}

func decode(response *http.Response, into any) error {
	var body bytes.Buffer
	body.Grow(int(min(max(response.ContentLength, 0), maxBody)) + bytes.MinRead)
	if _, err := body.ReadFrom(response.Body); err != nil {
		return explain(err)
	}
	err := json.Unmarshal(body.Bytes(), into)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mistyped.Field != "" {
		return nil // that field stays empty, as if it were missing
	} else if err != nil {
		return fmt.Errorf("its answer is not a Redfish resource: %w", err)
	}
	return nil
}

// Fate is what is known of a write once its call has returned.
type Fate int

// The fates, from the least that may follow to the most.
const (
	Void     Fate = iota // it was not sent, or was refused, so it never lands
	Accepted             // the BMC has said that it took it. It may still show it only later, as a task does, or never
	Unknown              // it may land at any time
)

// patch sends one PATCH. The HTTP client never repeats it once any of it has gone out.
func (c *Client) patch(ctx context.Context, path string, body any, ifMatch string) (fate Fate, err error) {
	err = c.authorized(ctx, func(api *gofish.APIClient, headers map[string]string) error {
		var connected atomic.Bool
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
		if ifMatch != "" {
			headers["If-Match"] = ifMatch
		}
		response, err := api.WithContext(traced).PatchWithHeaders(path, body, headers)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body) // only so that the connection can be used again
			fate = Accepted
			return response.Body.Close()
		}
		err = explain(err)
		if status := statusOf(err); connected.Load() && (status == 0 || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError) {
			fate = Unknown
		}
		return err
	})
	return fate, err
}
