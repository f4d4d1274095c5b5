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
	"regexp"
	"strings"
	"time"

	"github.com/stmcginnis/gofish"
	"github.com/stmcginnis/gofish/schemas"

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
	lock turns
	api  *gofish.APIClient // nil until the service root has been read
	file string

	header, value string    // that go with each request; "" until a login
	inherited     bool      // from the last run, and not yet tried
	proven        bool      // a request has got through with them
	passed        time.Time // when one last did
	next          time.Time // before which a login that has failed is not repeated
	forbidden     time.Time // when a session was last given up for a 403
	failure       error     // of the last login
	kept          keptLogin
}

// keptLogin outlives the process, since an agent that keeps being restarted must use up neither sessions nor tries.
type keptLogin struct {
	Token, Session string
	Refusals       int       // in a row
	Refused        time.Time `json:",omitzero"` // the last of them
	Password       string    // that the token or the refusals are of: its user, how it is sent, and its file's time of change
}

func (l *login) load(file string) {
	l.lock, l.file = make(turns, 1), file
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
	if errors.Is(err, errSessionEnded) {
		err = c.attempt(ctx, call)
	}
	return err
}

var errSessionEnded = errors.New("the session has ended")

// attempt keeps the lock through the first call with new credentials, or each node behind the BMC would try a wrong password.
// For the same reason, it takes them only once a connection is free, and sends a password alone to a BMC that may be booting.
func (c *Client) attempt(ctx context.Context, call func(*gofish.APIClient, map[string]string) error) error {
	l := &c.login
	for _, t := range []turns{c.calls, l.lock} {
		if err := t.take(ctx); err != nil {
			return err
		}
		defer t.end()
	}
	if err := c.logIn(ctx); err != nil {
		return err
	}
	api, header, sent := l.api, l.header, credentials{l.value, l.proven}
	alone := !sent.proven || l.kept.Token == "" && time.Since(l.passed) > loginGap
	if !alone {
		<-l.lock
	}
	err := call(api.WithContext(ctx), map[string]string{header: sent.value})
	if !alone {
		l.lock <- struct{}{}
	}
	if err == nil {
		l.passed = time.Now()
	}
	return c.judgeAnswer(ctx, sent, err)
}

// credentials are those that a call went out with. Another may have changed the login's since.
type credentials struct {
	value  string
	proven bool
}

// judgeAnswer takes in what a call's result says of its credentials.
func (c *Client) judgeAnswer(ctx context.Context, sent credentials, err error) error {
	l, value, proven := &c.login, sent.value, sent.proven
	unauthorized, forbidden := statusOf(err) == http.StatusUnauthorized, statusOf(err) == http.StatusForbidden
	switch {
	case l.value != value && (unauthorized || forbidden):
		return fmt.Errorf("%w: %w", errSessionEnded, err)
	case l.value != value:
	case forbidden && l.kept.Token != "" && time.Since(l.forbidden) > refusalGap:
		// Some BMCs answer so for a session that has ended, and others keep an account's old rights in its sessions.
		l.forbidden = time.Now()
		c.endSession(ctx)
		return fmt.Errorf("%w: %w", errSessionEnded, err)
	case unauthorized && (proven || l.inherited) && l.kept.Token != "":
		l.forgetSession()
		return fmt.Errorf("%w: %w", errSessionEnded, err)
	case unauthorized && l.kept.Token != "": // The password has just been taken, so this is no refusal of it.
		l.forgetSession()
		l.next, l.failure = time.Now().Add(refusalGap), fmt.Errorf("a new session was refused (%w); if that goes on, give `auth: basic`", err)
		return l.failure
	case unauthorized:
		return c.refused(err)
	case err == nil && !proven:
		l.proven, l.inherited, l.kept.Refusals = true, false, 0
		l.save()
	}
	return err
}

func (l *login) forgetSession() {
	l.value, l.kept.Token, l.next, l.inherited = "", "", time.Time{}, false
}

func (c *Client) refused(cause error) error {
	l := &c.login
	l.value, l.kept.Token, l.kept.Refusals, l.kept.Refused = "", "", l.kept.Refusals+1, time.Now()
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
	if l.inherited && c.stamp() != l.kept.Password { // The last run had another account.
		c.endSession(ctx)
	}
	if l.value != "" {
		return nil
	}
	password, err := ReadPassword(c.access.PasswordFile)
	if err != nil {
		return err
	}
	if stamp := c.stamp(); stamp != l.kept.Password {
		l.kept, l.next = keptLogin{Password: stamp}, time.Time{}
	}
	switch {
	case l.kept.Refusals >= maxRefusals, l.kept.Refusals > 0 && time.Since(l.kept.Refused).Abs() < refusalGap:
		return cmp.Or(l.failure, c.refusal("before this run"))
	case time.Now().Before(l.next) && l.failure != nil:
		return l.failure
	}
	l.next, l.proven, l.kept.Token = time.Now().Add(loginGap), false, ""
	if l.failure = nil; !c.access.Basic {
		l.failure = c.openSession(ctx, password)
	}
	if l.failure == nil && l.kept.Token == "" {
		l.header, l.value = "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(c.access.User+":"+password))
	}
	return l.failure
}

// stamp is as keptLogin.Password. It stays as it was while the file cannot be found.
func (c *Client) stamp() string {
	info, err := os.Stat(c.access.PasswordFile)
	if err != nil {
		return c.login.kept.Password
	}
	return fmt.Sprintln(c.access.User, c.access.Basic, info.ModTime().UnixNano())
}

// isBusy matches the messages of a BMC that has no session to spare, in the words of the DMTF's registry and of the vendors.
var isBusy = regexp.MustCompile(`(?i)limit ?(reached|exceeded)|(reached|exceeding) the limit|temporarily ?unavailable|(maximum|too many|no more|number of).{0,30}sessions?`).MatchString

// openSession leaves the token empty if the BMC has no sessions. It takes its time, since a login that is cut short wastes one.
func (c *Client) openSession(ctx context.Context, password string) error {
	l := &c.login
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), SlowCall)
	defer cancel()
	session, err := schemas.CreateSession(l.api.WithContext(ctx), serviceRoot+"SessionService/Sessions", c.access.User, password)
	switch err = explain(withoutPassword(err, password)); statusOf(err) {
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusBadRequest: // BMCs say each of a wrong password, and when they are full
		if !isBusy(err.Error()) {
			return c.refused(err)
		}
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return nil
	}
	if err != nil {
		return fmt.Errorf("logging in: %w", err)
	}
	l.header, l.value, l.kept.Token, l.kept.Session = "X-Auth-Token", session.Token, session.Token, session.Session
	l.kept.Refusals = 0
	l.save()
	return nil
}

// withoutPassword is for a refused login. The standard's message for a value of the wrong form quotes that value.
func withoutPassword(err error, password string) error {
	if answer, ok := errors.AsType[*schemas.Error](err); ok {
		escaped, _ := json.Marshal(password) // as in a body that could not be decoded
		hide := strings.NewReplacer(password, "(not shown)", strings.Trim(string(escaped), `"`), "(not shown)").Replace
		answer.Message = hide(answer.Message)
		for i := range answer.ExtendedInfos {
			answer.ExtendedInfos[i].Message = hide(answer.ExtendedInfos[i].Message)
		}
	}
	return err
}

// CloseIdle ends the connections that are not in use.
func (c *Client) CloseIdle() { c.http.CloseIdleConnections() }

// LogOut ends the session. No call may be under way.
func (c *Client) LogOut() {
	c.endSession(context.Background())
	c.CloseIdle()
}

// endSession frees one of the BMC's few sessions. If that fails, it expires.
func (c *Client) endSession(ctx context.Context) {
	l := &c.login
	defer l.forgetSession()
	if l.api == nil || l.kept.Token == "" || !strings.HasPrefix(l.kept.Session, "/redfish/") {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, loginGap)
	defer cancel()
	if response, err := l.api.WithContext(ctx).DeleteWithHeaders(l.kept.Session, map[string]string{l.header: l.value}); err == nil {
		response.Body.Close()
	}
}

// IsMissing reports whether an error only says that the BMC lacks a resource.
func IsMissing(err error) bool {
	return err != nil && !errors.Is(err, ErrSilent) && (statusOf(err) == http.StatusNotFound || statusOf(err) == http.StatusNotImplemented)
}
