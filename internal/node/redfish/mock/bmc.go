package mock

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/power"
)

const (
	// User is the BMCs' one account.
	User = "wattlease"
	// A BMC has as few sessions as an iDRAC, and locks its account as soon as the strictest do.
	maxSessions, lockAfter = 8, 3
)

// BMC is an http.Handler.
type BMC struct {
	config *Config
	closed <-chan struct{}

	mu               sync.Mutex
	nodes            []*node
	sessions         map[string]time.Time // when each token ends
	downUntil        time.Time
	logins, refusals int
	inARow           int // of the refusals
	most             int // connections at once
}

// answer is a status, and a body or the message of an error. A status of 0 is no answer at all.
type answer struct {
	status int
	body   any
}

func (b *BMC) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body object
	data, _ := io.ReadAll(io.LimitReader(r.Body, 1<<16)) // to its end, or the client's leaving would go unnoticed
	_ = json.Unmarshal(data, &body)                      // one that is not JSON is refused as empty
	time.Sleep(b.config.Latency)
	b.mu.Lock()
	a := b.handle(w.Header(), r, body)
	b.mu.Unlock()
	if a.status == 0 {
		select {
		case <-r.Context().Done():
		case <-b.closed:
		}
		panic(http.ErrAbortHandler)
	}
	if message, failed := a.body.(string); failed {
		a.body = object{"error": object{"code": "Base.1.0.GeneralError", "message": message}}
	}
	w.Header().Set("Content-Type", "application/json")
	if w.WriteHeader(a.status); a.body != nil {
		_ = json.NewEncoder(w).Encode(a.body) // it fails only if the client has gone
	}
}

func (b *BMC) handle(header http.Header, r *http.Request, body object) answer {
	now, path := time.Now(), strings.TrimSuffix(r.URL.Path, "/")
	n, l := b.limitAt(path)
	switch {
	case b.silent(now):
		return answer{}
	case path == root:
		return answer{http.StatusOK, object{"Systems": link(root + "/Systems"), "Chassis": link(root + "/Chassis"), "Links": object{"Sessions": link(sessions)}}}
	case path == sessions && r.Method == http.MethodPost:
		return b.logIn(header, body, now)
	case !b.authorized(r, now):
		return answer{http.StatusUnauthorized, "no valid session or password"}
	case r.Method == http.MethodDelete && path == sessions+"/"+r.Header.Get("X-Auth-Token"):
		delete(b.sessions, r.Header.Get("X-Auth-Token"))
		return answer{status: http.StatusNoContent}
	case r.Method == http.MethodPatch && l != nil:
		return b.patch(n, l, r.Header.Get("If-Match"), b.config.Style.change(body))
	case r.Method != http.MethodGet:
		return answer{http.StatusMethodNotAllowed, "that cannot be changed"}
	case l != nil:
		header.Set("ETag", l.etag())
		return answer{http.StatusOK, n.describe(l, now)}
	}
	if found := b.resource(path); found != nil {
		return answer{http.StatusOK, found}
	}
	return answer{http.StatusNotFound, "no such resource"}
}

func (b *BMC) silent(now time.Time) bool {
	silent := now.Before(b.downUntil)
	for _, n := range b.nodes {
		silent = silent || n.fault == Silent
	}
	return silent
}

func (b *BMC) checkPassword(user, password any) bool {
	if user != User || password != b.config.Password || b.inARow >= lockAfter {
		b.refusals, b.inARow = b.refusals+1, b.inARow+1
		return false
	}
	b.inARow = 0
	return true
}

func (b *BMC) logIn(header http.Header, body object, now time.Time) answer {
	if !b.checkPassword(body["UserName"], body["Password"]) {
		return answer{http.StatusUnauthorized, "wrong password, or the account is locked"}
	}
	for token, ends := range b.sessions {
		if now.After(ends) {
			delete(b.sessions, token)
		}
	}
	if len(b.sessions) >= maxSessions {
		return answer{http.StatusServiceUnavailable, "too many sessions"}
	}
	token := rand.Text()
	b.sessions[token], b.logins = now.Add(b.config.Session), b.logins+1
	header.Set("X-Auth-Token", token)
	header.Set("Location", sessions+"/"+token)
	return answer{http.StatusCreated, object{"UserName": User}}
}

func (b *BMC) authorized(r *http.Request, now time.Time) bool {
	if user, password, basic := r.BasicAuth(); basic {
		return b.checkPassword(user, password)
	}
	return now.Before(b.sessions[r.Header.Get("X-Auth-Token")])
}

func (l *limit) etag() string { return fmt.Sprintf(`W/"%d"`, l.changes) }

// patch checks the ETag when the write arrives, and not when it lands, so that is no fence.
func (b *BMC) patch(n *node, l *limit, ifMatch string, change object) answer {
	setPoint, isNumber := change["SetPoint"].(float64)
	_, hasSetPoint := change["SetPoint"]
	switch watts := power.Watts(setPoint); {
	case ifMatch == "":
		return answer{http.StatusPreconditionRequired, "If-Match is required"}
	case ifMatch != l.etag() && ifMatch != "*":
		return answer{http.StatusPreconditionFailed, "the ETag is stale"}
	case !hasSetPoint && change["ControlMode"] == nil:
		return answer{http.StatusBadRequest, "the body changes no limit"}
	case isNumber && watts != 0 && (watts < n.part(n.config.Min) || watts > n.part(n.config.Max)):
		return answer{http.StatusBadRequest, "the limit is out of range"}
	}
	n.writes++
	land := func() {
		if hasSetPoint {
			l.setPoint = power.Watts(setPoint)
		}
		if mode, given := change["ControlMode"]; given {
			l.disabled = mode == "Disabled"
		}
		if l.changes++; l.shown() == 0 {
			n.uncaps++
		}
		n.obey(time.Now())
	}
	switch n.fault {
	case Lose:
		return answer{}
	case Delay:
		n.fault = Sound
		time.AfterFunc(b.config.Late, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			land()
		})
		return answer{}
	case Drop:
	default:
		land()
	}
	return answer{status: http.StatusNoContent}
}

// reboot leaves the nodes uncapped once the BMC is back.
func (b *BMC) reboot() {
	b.downUntil, b.inARow = time.Now().Add(b.config.Boot), 0
	clear(b.sessions)
	time.AfterFunc(b.config.Boot, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, n := range b.nodes {
			n.setByHand(0)
		}
	})
}

// setByHand is another controller's write, of the whole node's limit or of 0 for none.
func (n *node) setByHand(watts power.Watts) {
	for i := range n.limits {
		l := &n.limits[i]
		l.setPoint, l.disabled, l.changes = n.part(watts), watts == 0 && n.config.Style != Power, l.changes+1
	}
	n.obey(time.Now())
}

// countConnection counts one from its first request, since the end of the one that it replaces may be noticed a moment late.
func (b *BMC) countConnection() func(net.Conn, http.ConnState) {
	counted := map[net.Conn]bool{}
	return func(conn net.Conn, state http.ConnState) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if state == http.StateActive {
			counted[conn] = true
		}
		if state == http.StateClosed {
			delete(counted, conn)
		}
		b.most = max(b.most, len(counted))
	}
}
