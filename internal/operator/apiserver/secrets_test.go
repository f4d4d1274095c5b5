package apiserver_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
)

func TestASecretThatIsGivenByMistakeIsWrittenNowhere(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		r.StartNodes()
		viewer := r.Token("vic", api.RoleViewer)
		secrets := []string{r.Token("ci", api.RoleAdmin), r.session(p, "ana", api.RoleAdmin)}
		for _, secret := range secrets {
			for _, c := range [][2]string{
				{"/v1/tokens/revoke", `{"name":%q}`}, {"/v1/cap", `{"cap_w":500000,"reason":%q}`}, {"/v1/nodes/revoke-key", `{"nodes":%q}`},
				{"/v1/nodes/move", `{"nodes":"n001","to":%q}`}, {"/v1/jobs/start", `{"id":"1","nodes":"n001","name":%q}`},
			} {
				for _, caller := range []string{r.AdminToken, viewer} {
					if status, answer := r.call(1, caller, c[0], fmt.Sprintf(c[1], secret)); strings.Contains(answer, "there is no POST") {
						t.Errorf("%s got %d", c[0], status)
					}
				}
			}
		}
		written := r.Log.String() + string(machines{r.Cluster, t}.backUp())
		for _, path := range []string{"/v1/history?limit=100", "/v1/jobs"} {
			written += r.want(1, viewer, path, "", http.StatusOK, "HIDDEN_TOKEN")
		}
		for _, secret := range secrets {
			if strings.Contains(written, secret[len(secret)-20:]) {
				t.Errorf("%.4s... was written down", secret)
			}
		}
	})
}
