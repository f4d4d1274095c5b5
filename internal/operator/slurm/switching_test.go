package slurm

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// rootsThatRefuse lists those nodes, and gives that refusal for a list with one of them. It sends each list that it saves to a channel.
func rootsThatRefuse(t *testing.T, node string, refusal api.Problem, nodes []api.Node, saved chan<- string) *client.Client {
	refusal.Status, refusal.Code, refusal.Revision = http.StatusConflict, api.CodeRefused, 1
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/nodes", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(nodes) })
	mux.HandleFunc("POST /v1/nodes/off", func(w http.ResponseWriter, r *http.Request) {
		var off api.NodesOff
		_ = json.NewDecoder(r.Body).Decode(&off)
		if names, _ := hostlist.Expand(off.Nodes); slices.Contains(names, node) {
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(refusal)
			return
		}
		saved <- off.Nodes
		_ = json.NewEncoder(w).Encode(api.Saved{Revision: 2})
	})
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	ca := x509.NewCertPool()
	ca.AddCert(server.Certificate())
	roots, err := client.New(client.Config{Roots: []string{strings.TrimPrefix(server.URL, "https://")}, CA: ca})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(roots.Close)
	return roots
}

func TestEveryReservedFloorIsFreedButThatOfTheNodeThatIsHeard(t *testing.T) {
	saved := make(chan string, 4)
	roots := rootsThatRefuse(t, "n2", api.Problem{Cause: "still_heard", Heard: "n2"}, []api.Node{
		{Name: "n1", Enclave: "e001", State: api.NodeSilent},
		{Name: "n2", Enclave: "e001", State: api.NodeSilent},
		{Name: "n3", Enclave: "e001", State: api.NodeOff, Unserved: []api.Machine{{ReservedW: 1200}}},
		{Name: "n4", Enclave: "e001", State: api.NodeOff},
	}, saved)
	err := switchOffSilent(t.Context(), roots, time.Now(), "n[1-4]")
	close(saved)
	problem, refused := errors.AsType[*api.Problem](err)
	if list := <-saved; list != "n[1,3]" || !refused || problem.Cause != stillHeard {
		t.Errorf("%q were switched off, and the error is %v", list, err)
	}
}

func TestEveryFloorIsFreedButThatOfTheNodeThatWasSwitchedOnAgain(t *testing.T) {
	saved := make(chan string, 4)
	roots := rootsThatRefuse(t, "n2", api.Problem{Cause: "conflict", SwitchedOn: "n2"}, []api.Node{
		{Name: "n1", Enclave: "e001", State: api.NodeSilent},
		{Name: "n2", Enclave: "e001", State: api.NodeSilent},
	}, saved)
	err := switchOffSilent(t.Context(), roots, time.Now(), "n[1-2]")
	close(saved)
	if list := <-saved; list != "n1" || err != nil {
		t.Errorf("%q were switched off, and the error is %v", list, err)
	}
}
