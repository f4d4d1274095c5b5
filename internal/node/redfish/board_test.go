package redfish

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/power"
)

// The parts of a board's node. With boardRest, it takes 800 W to 2.1 kW.
var partRanges = map[string][2]power.Watts{"CPU": {100, 400}, "GPU0": {200, 700}, "GPU1": {200, 700}}

const boardRest, boardMin, boardMax power.Watts = 300, 800, 2100

// board is a BMC with no socket, so that it can run in simulated time. Its node is busy, and obeys at once.
type board struct {
	sync.Mutex
	quirks
	limits    map[string]power.Watts // 0 for none
	sessions  map[string]string      // the user of each token
	logins    int
	refusals  int // of wrong passwords
	connected chan net.Conn
}

type quirks struct {
	off, hidesGPUs, silent bool
	status                 int    // of every resource
	password               string // in place of the right one
	full                   bool   // it has no session to spare
	deadStatus             int    // for a token that it does not know; 401 if 0
	cutsErrorsShort        bool
	systemTakes            time.Duration
	writeTakes             time.Duration // from its answer until it shows
	writeStatus            int           // of one that it takes; 204 if 0
}

func (b *board) change(change func()) {
	b.Lock()
	defer b.Unlock()
	change()
}

// allowed returns what the node can draw once it is on.
func (b *board) allowed() (sum power.Watts) {
	b.change(func() {
		for part, r := range partRanges {
			sum += cmp.Or(b.limits[part], r[1])
		}
	})
	return sum + boardRest
}

// reboot loses the limits and the sessions.
func (b *board) reboot() {
	clear(b.limits)
	clear(b.sessions)
}

func (b *board) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	b.connected <- server
	return client, nil
}

// Accept, Close and Addr make it a net.Listener.
func (b *board) Accept() (net.Conn, error) {
	if conn := <-b.connected; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (b *board) Close() error { b.connected <- nil; return nil }
func (*board) Addr() net.Addr { return &net.TCPAddr{} }

func (b *board) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct {
		UserName, Password string
		SetPoint           power.Watts
	}
	_ = json.NewDecoder(r.Body).Decode(&body)
	p := strings.TrimSuffix(strings.TrimPrefix(r.URL.Path, "/redfish/v1"), "/")
	b.Lock()
	q, user := b.quirks, b.sessions[r.Header.Get("X-Auth-Token")]
	if name, password, basic := r.BasicAuth(); basic && b.knows(password) {
		user = name
	}
	status, text := http.StatusOK, "{}"
	switch {
	case q.silent, p == "":
	case r.Method == http.MethodPost:
		status, text = b.logIn(w.Header(), body.UserName, body.Password)
	case user == "":
		status = cmp.Or(q.deadStatus, http.StatusUnauthorized)
	case r.Method == http.MethodDelete:
		delete(b.sessions, path.Base(p))
	case q.status != 0:
		status = q.status
	case b.resource(p) == "":
		status = http.StatusNotFound
	case r.Method == http.MethodGet:
		text = b.resource(p)
	case user == "reader":
		status = http.StatusForbidden
	default:
		status = cmp.Or(q.writeStatus, http.StatusNoContent)
		time.AfterFunc(q.writeTakes, func() { b.change(func() { b.limits[strings.Split(p, "/")[2]] = body.SetPoint }) })
	}
	b.Unlock()
	switch {
	case q.silent:
		<-r.Context().Done()
		panic(http.ErrAbortHandler)
	case p == "/Systems/Node":
		sleep(r.Context(), q.systemTakes)
	case q.cutsErrorsShort && status >= http.StatusBadRequest:
		w.Header().Set("Content-Length", "100")
	}
	w.WriteHeader(status)
	fmt.Fprint(w, strings.ReplaceAll(text, "@", `"@odata.id":"/redfish/v1`))
}

func (b *board) knows(password string) bool {
	right := password == cmp.Or(b.password, "right")
	if !right {
		b.refusals++
	}
	return right
}

func (b *board) logIn(header http.Header, user, password string) (int, string) {
	if b.full {
		return http.StatusBadRequest, `{"error":{"message":"Base.1.4.CreateLimitReachedForResource"}}`
	}
	if !b.knows(password) {
		return http.StatusUnauthorized, "{}"
	}
	b.logins++
	token := fmt.Sprint("token", b.logins)
	b.sessions[token] = user
	header.Set("X-Auth-Token", token)
	header.Set("Location", "/redfish/v1/SessionService/Sessions/"+token)
	return http.StatusCreated, "{}"
}

// resource returns "" if there is none. An @ begins a link.
func (b *board) resource(p string) string {
	var chassis []string
	for _, part := range []string{"CPU", "GPU0", "GPU1"} {
		if b.hidesGPUs && part != "CPU" {
			continue
		}
		home, r := "/Chassis/"+part, partRanges[part]
		switch chassis = append(chassis, `{@`+home+`"}`); p {
		case home:
			return `{"ChassisType":"Component","Controls":{@` + home + `/Controls"}}`
		case home + "/Controls":
			return `{"Members":[{@` + home + `/Controls/Limit"}]}`
		case home + "/Controls/Limit":
			draw := map[bool]power.Watts{false: cmp.Or(b.limits[part], r[1])}[b.off]
			return fmt.Sprintf(`{"ControlType":"Power","PhysicalContext":%q,"ControlMode":"Automatic","SetPoint":%d,"AllowableMin":%d,"AllowableMax":%d,"Sensor":{"Reading":%d}}`,
				part[:3], b.limits[part], r[0], r[1], draw)
		}
	}
	return map[string]string{
		"/Chassis":      `{"Members":[` + strings.Join(chassis, ",") + `]}`,
		"/Systems":      `{"Members":[{@/Systems/Node"}]}`,
		"/Systems/Node": fmt.Sprintf(`{"PowerState":%q}`, map[bool]string{false: "On", true: "Off"}[b.off]),
	}[p]
}
