package meterd

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"wattlease/internal/operator/api"
)

func TestACheckWaitsForASampleThatIsDatedAheadToMove(t *testing.T) {
	t.Parallel()
	var polls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		result, stamp := `"resultType": "scalar", "result": [1000, "0"]`, int64(1600)
		if strings.HasPrefix(r.FormValue("query"), "live") {
			stamp += polls.Add(1)
		}
		if r.FormValue("query") != "time()" {
			result = fmt.Sprintf(`"resultType": "matrix", "result": [{"metric": {}, "values": [[%d, "230"]]}]`, stamp)
		}
		fmt.Fprintf(w, `{"status": "success", "data": {%s}}`, result)
	}))
	defer server.Close()
	file, err := Load(write(t, t.TempDir(), FileName, fmt.Sprintf(
		"circuits: [{name: rack, feeds: {alone: 9kW, lost_under: 180, a: {prometheus: {url: %[1]q, query: live}}, b: {prometheus: {url: %[1]q, query: 'dead{b=\"1\"}'}}}}]", server.URL)))
	if err != nil {
		t.Fatal(err)
	}
	checked := Check(t.Context(), file, func() api.Draw { return api.Draw{} })
	if checked[0].Problem != "" || !strings.Contains(checked[1].Problem, "dated ahead") {
		t.Errorf("the live feed gives %q, and the dead one %q", checked[0].Problem, checked[1].Problem)
	}
}
