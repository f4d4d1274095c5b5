package child

import (
	"net/http"
	"os"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// OwnAgent is the User-Agent of the lab's own client.
const OwnAgent = "wattlease-lab"

// OwnReader names the token of the reader that the lab runs for a meter.
const OwnReader = "lab-reader"

// unrecordedPaths begin the changes that a record has no line for.
var unrecordedPaths = []string{"/v1/feed", "/v1/halls/", "/v1/site/", "/v1/jobs/", "/v1/nodes/", "/v1/enclaves/", "/v1/circuits/add", "/v1/circuits/remove", "/v1/circuits/import"}

// handler is the API. It leaves a mark when a visitor asks for one of unrecordedPaths.
func (c *child) handler(root *rootd.Server) http.Handler {
	api := apiserver.Handler(root)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		under := func(path string) bool { return strings.HasPrefix(r.URL.Path, path) }
		if r.Method == http.MethodPost && r.UserAgent() != OwnAgent && slices.ContainsFunc(unrecordedPaths, under) {
			if err := os.WriteFile(c.Unrecorded, nil, 0o600); err != nil {
				c.log.Warn("a visitor's change was not marked", "error", err)
			}
		}
		api.ServeHTTP(w, r)
	})
}

// movesTheCeiling reports whether the last change saved is a named limit, a load or a ramp.
// The lab asks for none of those but its reader's load, and a record has no line for them.
func movesTheCeiling(s *state.State) bool {
	if len(s.History) == 0 {
		return false
	}
	change := s.History[len(s.History)-1]
	kinds := []state.Kind{state.AddLimit, state.RemoveLimit, state.SetLoad, state.RemoveLoad, state.SetRamp}
	saved := change.Result.Revision == s.Revision && change.Result.Refusal == nil
	return saved && change.Request.Actor != OwnReader && (change.Request.Ramp != 0 || slices.Contains(kinds, change.Request.Kind))
}

// visitorsChange returns the cap, limit or floor that was just saved, unless the lab asked
// for it. All that is known of its times is when it was applied.
func visitorsChange(s *state.State, us int64) (line record.Request, ok bool) {
	if len(s.History) == 0 {
		return line, false
	}
	change := s.History[len(s.History)-1]
	if change.Result.Revision != s.Revision || change.Result.Refusal != nil || change.Request.Reason == OwnReason {
		return line, false
	}
	line = record.Request{SentUS: us, SavedUS: new(us), Revision: new(s.Revision), Outcome: scenario.OK}
	switch r := &change.Request; r.Kind {
	case state.SetCap:
		line.Do, line.Cap = scenario.SetCap, &r.Watts
	case state.SetLimit:
		line.Do, line.Circuit, line.Limit = scenario.SetLimit, &r.Name, &r.Watts
	case state.SetFloor:
		line.Do, line.Nodes, line.Floor = scenario.SetFloor, &r.Nodes, &r.Watts
		if strings.HasSuffix(r.Nodes, "...") { // the history has cut it short
			line.Nodes = new(withFloor(s, r.Watts))
		}
	}
	return line, line.Do != ""
}

// withFloor lists the nodes that were last given a floor. Giving it to them all
// again would change nothing.
func withFloor(s *state.State, floor power.Watts) string {
	var names []string
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if n.Floor == floor {
				names = append(names, n.Name)
			}
		}
	}
	return hostlist.Compress(names)
}
