package bmc

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/stmcginnis/gofish"
	"github.com/stmcginnis/gofish/schemas"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/text"
)

const (
	// maxRefusals is under the three that lock an account on the strictest BMCs. The second try is for a BMC that refused while it booted.
	maxRefusals = 2
	refusalGap  = time.Minute
	// loginGap spaces logins. Each that gets no answer may have used up one of the BMC's few sessions.
	loginGap = 5 * time.Second
)

// login is a client's credentials. They change only under its lock.
type login struct {
	lock chan struct{}
	api  *gofish.APIClient // nil until the service root has been read
	file string

	header, value string // that go with each request; "" until a login
	inherited     bool   // from the last run, and not yet tried
	proven        bool   // a request has got through with them
	next          clock.Time
	failure       error // of the last login
	kept          keptLogin
}

// keptLogin outlives the process, since an agent that keeps being restarted must use up neither sessions nor tries.
type keptLogin struct {
	Token, Session string
	Refusals       int    // in a row
	Password       string // which they were of: its user, how it is sent, and its file's time of change
}

func (l *login) load(file string) {
	l.lock, l.file = make(chan struct{}, 1), file
	if data, err := os.ReadFile(file); err == nil && json.Unmarshal(data, &l.kept) != nil {
		l.kept = keptLogin{}
	}
	if l.kept.Token != "" {
		l.header, l.value, l.inherited = "X-Auth-Token", l.kept.Token, true
	}
}

func (l *login) save() {
	if data, err := json.Marshal(l.kept); err == nil && l.file != "" {
		_ = os.WriteFile(l.file, data, 0o600) // without it, the next run logs in once more
	}
}

// ReadPassword returns a password file's one line.
func ReadPassword(path string) (string, error) {
	data, err := text.Read(path)
	if err != nil {
		return "", err
	}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		return "", fmt.Errorf("%s is a secret, but its mode is %04o; run chmod 600 on it", path, info.Mode().Perm())
	}
	password := strings.TrimRight(string(data), "\r\n")
	if password == "" || strings.ContainsAny(password, "\r\n") {
		return "", fmt.Errorf("%s must have one line, the password", path)
	}
	return password, nil
}

// authorized makes a call with credentials, and once more with new ones if the session has ended.
func (c *Client) authorized(ctx context.Context, call func(api *gofish.APIClient, headers map[string]string) error) error {
	err := c.attempt(ctx, call)
	if statusOf(err) == http.StatusUnauthorized {
		err = c.attempt(ctx, call)
	}
	return err
}

// attempt keeps the lock through the first call with new credentials, or each node behind the BMC would try a wrong password.
func (c *Client) attempt(ctx context.Context, call func(*gofish.APIClient, map[string]string) error) error {
	l := &c.login
	select {
	case l.lock <- struct{}{}:
		defer func() { <-l.lock }()
	case <-ctx.Done():
		return explain(ctx.Err())
	}
	if err := c.logIn(ctx); err != nil {
		return err
	}
	api, header, value, proven := l.api, l.header, l.value, l.proven
	if proven {
		<-l.lock
	}
	err := call(api.WithContext(ctx), map[string]string{header: value})
	if proven {
		l.lock <- struct{}{}
	}
	switch {
	case l.value != value:
	case statusOf(err) == http.StatusUnauthorized && proven && l.kept.Token != "",
		l.inherited && (statusOf(err) == http.StatusUnauthorized || statusOf(err) == http.StatusForbidden):
		l.value, l.next, l.inherited = "", 0, false
	case statusOf(err) == http.StatusUnauthorized:
		return c.refused(err)
	case err == nil && !proven:
		l.proven, l.inherited, l.kept.Refusals = true, false, 0
		l.save()
	}
	return err
}

func (c *Client) refused(cause error) error {
	l := &c.login
	l.value, l.kept.Token, l.kept.Refusals, l.next = "", "", l.kept.Refusals+1, clock.Uptime{}.Now().Add(refusalGap)
	l.failure = c.refusal(cause.Error())
	l.save()
	return l.failure
}

func (c *Client) refusal(cause string) error {
	otherwise := map[bool]string{false: ", or if it is right give `auth: basic`"}[c.access.Basic]
	return fmt.Errorf("the password of %s was refused (%s). An agent tries it only twice, so as not to lock the account; correct or touch %s%s",
		c.access.User, cause, c.access.PasswordFile, otherwise)
}

// logIn does nothing if there are credentials already.
func (c *Client) logIn(ctx context.Context) (err error) {
	l := &c.login
	if l.api == nil {
		config := gofish.ClientConfig{Endpoint: c.access.URL, HTTPClient: c.http, NoModifyTransport: true, ReuseConnections: true, MaxConcurrentRequests: maxConnections}
		if l.api, err = gofish.ConnectContext(ctx, config); err != nil {
			return explain(err)
		}
	}
	if l.value != "" {
		return nil
	}
	password, err := ReadPassword(c.access.PasswordFile)
	if err != nil {
		return err
	}
	if info, err := os.Stat(c.access.PasswordFile); err == nil {
		if stamp := fmt.Sprintln(c.access.User, c.access.Basic, info.ModTime().UnixNano()); stamp != l.kept.Password {
			l.kept, l.next = keptLogin{Password: stamp}, 0
		}
	}
	now := clock.Uptime{}.Now()
	switch {
	case l.kept.Refusals >= maxRefusals:
		return cmp.Or(l.failure, c.refusal("before this run"))
	case now < l.next && l.failure != nil:
		return l.failure
	}
	l.next, l.proven, l.kept.Token = now.Add(loginGap), false, ""
	if l.failure = nil; !c.access.Basic {
		l.failure = c.openSession(ctx, password)
	}
	if l.failure == nil && l.kept.Token == "" {
		l.header, l.value = "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(c.access.User+":"+password))
	}
	return l.failure
}

// openSession leaves the token empty if the BMC has no sessions. It takes its time, since a login that is cut short wastes one.
func (c *Client) openSession(ctx context.Context, password string) error {
	l := &c.login
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), SlowCall)
	defer cancel()
	session, err := schemas.CreateSession(l.api.WithContext(ctx), serviceRoot+"SessionService/Sessions", c.access.User, password)
	switch err = explain(err); statusOf(err) {
	case http.StatusUnauthorized, http.StatusForbidden:
		return c.refused(err)
	case http.StatusBadRequest: // which some BMCs say of a wrong password, and others when they have no session to spare
		if !strings.Contains(strings.ToLower(err.Error()), "session") {
			return c.refused(err)
		}
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return nil
	}
	if err != nil {
		return fmt.Errorf("logging in: %w", err)
	}
	l.header, l.value, l.kept.Token, l.kept.Session = "X-Auth-Token", session.Token, session.Token, session.Session
	l.save()
	return nil
}

// CloseIdle ends the connections that are not in use.
func (c *Client) CloseIdle() { c.http.CloseIdleConnections() }

// LogOut ends the session. No call may be under way.
func (c *Client) LogOut() {
	defer c.CloseIdle()
	l := &c.login
	if l.api == nil || l.kept.Token == "" || !strings.HasPrefix(l.kept.Session, "/redfish/") {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), loginGap)
	defer cancel()
	// If this fails, the session expires.
	if response, err := l.api.WithContext(ctx).DeleteWithHeaders(l.kept.Session, map[string]string{l.header: l.value}); err == nil {
		response.Body.Close()
	}
}

// isMissing reports whether an error only says that the BMC lacks a resource.
func isMissing(err error) bool {
	return err != nil && !errors.Is(err, ErrSilent) && (statusOf(err) == http.StatusNotFound || statusOf(err) == http.StatusNotImplemented)
}
