package apiserver_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
)

func (r rig) startJob(user, id, name, nodes string, limits api.JobRange) {
	notice := api.JobNotice{ID: id, Name: name, Nodes: nodes, JobRange: limits, JobOwner: api.JobOwner{User: user, Account: user + "-project"}}
	must(r.Admin.StartJob(r.t.Context(), api.StartJob{JobNotice: notice}))
}

func (r rig) endJobs(ids ...string) {
	for _, id := range ids {
		must(r.Admin.EndJob(r.t.Context(), api.EndJob{ID: id}))
	}
}

// questionsAbout returns every read by which a researcher can ask about a word.
func questionsAbout(words ...string) (paths []string) {
	for _, word := range words {
		for _, path := range []string{"/v1/why?subject=", "/v1/why?kind=job&subject=", "/v1/why?kind=node&subject=", "/v1/job?id=", "/v1/runs?name=", "/v1/runs?user=", "/v1/runs?account="} {
			paths = append(paths, path+word)
		}
	}
	return paths
}

func TestOtherUsersJobsChangeNoAnswerToAResearcher(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		r.StartNodes()
		token := r.session(p, "ana", api.RoleResearcher)
		paths := append(questionsAbout("70", "71", "72", "72_1", "73", "train", "Ana", "anabel", "anabel-project", "n001", "e001"),
			"/v1/jobs", "/v1/runs", "/v1/runs?nodes=n001", "/v1/usage", "/v1/usage?by=user", "/v1/usage?by=account", "/v1/revisions/1", "/metrics")
		ask := func() (answers []string) {
			for i, path := range paths {
				_, answer := r.call(1+i%3, token, path, "")
				answers = append(answers, answer)
			}
			return answers
		}
		before := ask()
		for i, user := range []string{"anabel", "Ana", "", "user:ana", "anabel"} {
			r.startJob(user, []string{"70", "71", "72_1", "72_2", "73+0"}[i], "train", "n00"+string(rune('1'+i)), api.JobRange{})
		}
		for _, ended := range [][]string{nil, {"70", "72_1"}, {"71", "72_2", "73+0"}} {
			r.endJobs(ended...)
			time.Sleep(10 * time.Second)
			for i, answer := range ask() {
				if answer != before[i] {
					t.Errorf("%s went from %s to %s", paths[i], before[i], answer)
				}
			}
		}
		r.want(1, r.AdminToken, "/v1/usage?by=user", "", http.StatusOK, "anabel")
	})
}

func TestACursorAndAPreviewTellAResearcherNothingOfOthers(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		r.StartNodes()
		token := r.session(p, "ana", api.RoleResearcher)
		run := func(user string, ids ...string) {
			for _, id := range ids {
				r.startJob(user, id, "train", "n001", api.JobRange{})
				time.Sleep(2 * time.Second)
				r.endJobs(id)
			}
			time.Sleep(10 * time.Second)
		}
		page := func(after string) api.FoundRuns {
			return parse[api.FoundRuns](r.want(1, token, "/v1/runs?limit=1&after="+url.QueryEscape(after), "", http.StatusOK, ""))
		}
		run("ana", "1", "2")
		before := page("")
		run("bob", "3", "4")
		if after := page(""); after.Next != before.Next || before.Next == "" {
			t.Errorf("the cursor went from %q to %q", before.Next, after.Next)
		}
		run("ana", "5")
		if last := page(before.Next); before.Runs[0].ID != "2" || len(last.Runs) != 1 || last.Runs[0].ID != "1" || last.Next != "" {
			t.Errorf("the pages are %+v and %+v", before, last)
		}
		if answer := r.want(1, token, "/v1/sign-out", `{"dry_run":true}`, http.StatusOK, ""); strings.Contains(answer, "_w") {
			t.Errorf("a preview tells of the machine: %s", answer)
		}
	})
}

func TestAResearcherFindsItsEndedArrayAndItsJobUnderAReusedID(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, _ *provider) {
		r.StartNodes()
		run := func(user, id string) {
			r.startJob(user, id, "train", "n001", api.JobRange{})
			time.Sleep(time.Second)
			r.endJobs(id)
		}
		for _, id := range []string{"7", "8_1", "8_2"} {
			run("ana", id)
		}
		for range 25 {
			run("bob", "7")
		}
		run("bob", "8_3")
		time.Sleep(10 * time.Second)
		token := r.Token("ana", api.RoleResearcher)
		r.want(1, token, "/v1/job?id=7", "", http.StatusOK, "ana-project")
		if answer := r.want(1, token, "/v1/job?id=8", "", http.StatusNotFound, "8_1, 8_2"); strings.Contains(answer, "8_3") {
			t.Errorf("got %s", answer)
		}
		if answer := r.want(1, token, "/v1/why?subject=train", "", http.StatusNotFound, "3 of your jobs"); strings.Contains(answer, "8_3") {
			t.Errorf("got %s", answer)
		}
		r.startJob("ana", "9", "fold", "n001", api.JobRange{})
		time.Sleep(time.Second)
		r.endJobs("9")
		r.want(1, token, "/v1/why?subject=fold", "", http.StatusOK, `"subject":"9"`)
	})
}

func TestAResearchersDenialsAreLogged(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, _ *provider) {
		for i, path := range []string{"/v1/runs?user=bob", "/v1/usage?by=account", "/v1/why?subject=n001&kind=node", "/metrics"} {
			name := fmt.Sprint("reader", i)
			if r.want(1, r.Token(name, api.RoleResearcher), path, "", http.StatusForbidden, ""); !strings.Contains(r.Log.String(), "actor="+name) {
				t.Errorf("the denial of %s is in no log", path)
			}
		}
	})
}

func TestAResearcherSeesItsOwnJobsAndNoNeighbour(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		r.StartNodes()
		r.startJob("secret", "1", "secret", "n[001-004]", api.JobRange{})
		time.Sleep(5 * time.Second)
		r.endJobs("1")
		r.startJob("ana", "1", "train", "n[001-032]", api.JobRange{}) // the id comes round again
		r.startJob("ana", "2", "done", "n[033-040]", api.JobRange{})
		r.startJob("ana", "3_1", "sweep", "n041", api.JobRange{})
		r.startJob("secret", "3_99", "secret", "n099", api.JobRange{})
		r.startJob("secret", "secret-max", "train", "n[001-008]", api.JobRange{MaxW: 1357})
		r.startJob("secret", "secret-min", "secret", "n[065-096]", api.JobRange{MinW: 2468})
		must(r.Admin.SetCap(t.Context(), api.SetCap{CapW: 400_000}))
		time.Sleep(15 * time.Second)
		r.endJobs("2")
		time.Sleep(10 * time.Second)
		r.want(1, r.AdminToken, "/v1/why?subject=1", "", http.StatusOK, "secret-max")
		r.want(1, r.AdminToken, "/v1/why?subject=1", "", http.StatusOK, "secret-min")
		r.want(1, r.AdminToken, "/v1/job?id=1", "", http.StatusOK, "secret")

		rows := parse[api.UsageReport](r.want(1, r.AdminToken, "/v1/usage?by=user", "", http.StatusOK, "secret")).Rows
		hers := rows[slices.IndexFunc(rows, func(row api.UsageRow) bool { return row.Name == "ana" })]
		for _, token := range []string{r.session(p, "ana", api.RoleResearcher), r.Token("ana", api.RoleResearcher)} {
			for path, text := range map[string]string{
				"/v1/why?subject=1": "limited by the cap", "/v1/why?subject=train": "maximum of another job", "/v1/why?subject=2": "throttled for", "/v1/why?subject=3": `"members":"n041"`,
				"/v1/job?id=1": `"running":true`, "/v1/job?id=train": `"id":"1"`, "/v1/job?id=2": `"running":false`, "/v1/job?id=3": `"id":"3_1"`,
				"/v1/jobs": "sweep", "/v1/runs": "done", "/v1/runs?nodes=n001": "train", "/v1/usage": `"machine_j":null`,
			} {
				answer := r.want(2, token, path, "", http.StatusOK, text)
				for _, others := range []string{"secret", "3_99", "1.357", "2.468", "advice", "earlier"} {
					if strings.Contains(answer, others) {
						t.Errorf("%s gives away %q: %s", path, others, answer)
					}
				}
			}
			own := parse[api.UsageReport](r.want(3, token, "/v1/usage", "", http.StatusOK, ""))
			if len(own.Rows) != 1 || *own.Rows[0].EnergyJ != *hers.EnergyJ || *hers.EnergyJ == 0 {
				t.Errorf("its usage is %+v, and an admin sees %+v", own.Rows, hers)
			}
		}
	})
}

func TestResearchersCannotUseUpTheRoomOfOtherRoles(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, _ *provider) {
		var tokens []string
		for name := range strings.FieldsSeq("a b c d e f g h i j k l") {
			tokens = append(tokens, r.Token(name, api.RoleResearcher))
		}
		leader, served := r.leader(), 0
		for _, token := range tokens {
			served += len(slices.DeleteFunc(r.callAtOnce(400, leader, token, "/v1/whoami", ""), func(status int) bool { return status != http.StatusOK }))
			r.want(leader, r.AdminToken, "/v1/whoami", "", http.StatusOK, "admin")
		}
		if served < 1000 || served > 3000 {
			t.Errorf("%d of their 4,800 calls were served", served)
		}
	})
}

func TestAUserWithTheLongestNameCanHaveAToken(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		r, user := start(t), strings.Repeat("x", 53)+"@kubernetes"
		must(r.Admin.StartJob(t.Context(), api.StartJob{JobNotice: api.JobNotice{ID: "7", Nodes: "n001", JobOwner: api.JobOwner{User: user}}}))
		r.want(1, r.Token(user, api.RoleResearcher), "/v1/job?id=7", "", http.StatusOK, user)
		must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: user}))
	})
}
