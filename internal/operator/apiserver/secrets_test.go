package apiserver_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"wattlease/internal/operator/api"
)

// aText matches a value in a query, or a string in a body.
var aText = regexp.MustCompile(`(?:=|[:[]")([^"& ]+)`)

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
			for _, c := range calls { // in each text of each call, in turn
				for _, at := range aText.FindAllStringSubmatchIndex(c.path+" "+c.body, -1) {
					whole := c.path + " " + c.body
					path, body, _ := strings.Cut(whole[:at[2]]+secret+whole[at[3]:], " ")
					r.call(1, r.AdminToken, path, body)
					r.call(2, viewer, path, body)
				}
			}
		}
		written := r.Log.String() + string(machines{r.Cluster, t}.backUp())
		for _, path := range []string{"/v1/history?limit=1000", "/v1/jobs"} {
			written += r.want(1, viewer, path, "", http.StatusOK, "HIDDEN_TOKEN")
		}
		for _, secret := range secrets {
			if strings.Contains(written, secret[len(secret)-20:]) {
				t.Errorf("%.4s... was written down", secret)
			}
		}
	})
}
