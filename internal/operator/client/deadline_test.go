package client_test

import (
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestAClientWithAWrongClockCountsItsDeadlineByTheRoots(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		theirs := time.Now().Add(-time.Hour).UnixMilli()
		var sent []bool
		var deadline int64
		answer := func(w http.ResponseWriter, r *http.Request) {
			deadline, _ = strconv.ParseInt(r.Header.Get(api.HeaderDeadline), 10, 64)
			if sent = append(sent, r.Header.Get(api.HeaderSent) != ""); !sent[len(sent)-1] {
				saved(w, r)
				return
			}
			w.WriteHeader(http.StatusPreconditionFailed)
			_ = json.NewEncoder(w).Encode(api.Problem{Code: api.CodeLate, NowMS: theirs})
		}
		config := serve(t, leader(answer, answer))
		config.Timeout = time.Minute
		err := setCap(t.Context(), t, config)
		if left := deadline - theirs; err != nil || len(sent) != 2 || left <= 0 || left > 3*api.MaxTransit {
			t.Errorf("got %v after %d tries, with %d ms left by the roots' clocks", err, len(sent), left)
		}
	})
}
