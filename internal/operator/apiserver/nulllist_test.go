package apiserver_test

import (
	"net/http"
	"testing"

	"wattlease/internal/testutil/clustertest"
)

func TestAListOfJobsThatIsNullIsRefused(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		r.want(r.leader(), r.AdminToken, "/v1/jobs/reconcile", `{"jobs": null}`, http.StatusBadRequest, "jobs")
	})
}
