package apiserver_test

import (
	"errors"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func TestARequestToSwitchOffIsDatedFromItsFirstTry(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		began := time.Now().Add(-time.Hour)
		must(r.Admin.NodesOn(t.Context(), api.NodesOn{Nodes: "n002"}))
		_, err := r.Admin.NodesOffSince(t.Context(), began, api.NodesOff{Nodes: "n[001-003]"})
		if problem, refused := errors.AsType[*api.Problem](err); !refused || problem.SwitchedOn != "n002" {
			t.Errorf("the answer is %#v", err)
		}
	})
}
