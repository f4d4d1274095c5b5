package apiserver_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/signin"
	"wattlease/internal/testutil/clustertest"
)

func withProvider(t *testing.T, test func(*testing.T, rig, *provider)) {
	clustertest.Virtual(t, func(t *testing.T) {
		r := start(t)
		test(t, r, r.startProvider())
	})
}

func (r rig) wantEverywhere(token string, status int, text string) {
	r.t.Helper()
	for root := 1; root <= 3; root++ {
		r.want(root, token, "/v1/whoami", "", status, text)
		if status != http.StatusOK {
			r.want(root, token, "/metrics", "", status, text)
			r.want(root, token, "/v1/cap", `{"cap_w":500000}`, status, text)
		}
	}
}

func TestASignInWritesNothingAndTheHistoryNamesThePerson(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		// The leader records the draw once a second, so a sign-in is compared with as long a rest.
		entriesIn := func(do func()) uint64 {
			began, before := time.Now(), must(r.Admin.Jobs(t.Context())).Revision
			do()
			time.Sleep(20*time.Second - time.Since(began))
			return must(r.Admin.Jobs(t.Context())).Revision - before
		}
		entriesIn(func() {}) // the cluster settles
		var signed api.SignedIn
		written := entriesIn(func() {
			signed = must(r.signInWith(p, p.vouch(claims{"groups": []string{"researchers", "on-call", "viewers"}})))
		})
		if a := signed.Account; a.Name != "user:ana" || a.Role != api.RoleOperator || a.Expires.Sub(a.Created) != 12*time.Hour {
			t.Errorf("the session is %+v", a)
		}
		if atRest := entriesIn(func() {}); written != atRest {
			t.Errorf("the log grew by %d entries, and by %d at rest", written, atRest)
		}
		leader := r.leader()
		r.StopRoot(leader)
		must(r.Client(signed.Token).SetCap(t.Context(), api.SetCap{CapW: 500_000}))
		if last := r.lastRequest(); last.Actor != "user:ana" || last.Refusal != "" {
			t.Errorf("the history has %+v", last)
		}
		for who, want := range map[string]int{"ana": 1, "user:ana": 1, "user:": 0, "user:admin": 0} {
			if entries := must(r.Admin.History(t.Context(), api.HistoryQuery{Limit: 10, Who: who})); len(entries) != want {
				t.Errorf("the history of %s is %+v", who, entries)
			}
		}
	})
}

func TestAWrongIssuerAudienceOrSignatureGetsNothing(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		encode := base64.RawURLEncoding.EncodeToString
		good, admins := strings.Split(p.vouch(nil), "."), strings.Split(p.vouch(claims{"groups": "admins"}), ".")
		for i, c := range []struct {
			idToken func() string
			why     string
		}{
			{func() string { return good[0] + "." + admins[1] + "." + good[2] }, "signature"},
			{func() string { return encode([]byte(`{"alg":"none"}`)) + "." + good[1] + "." }, "malformed"},
			{func() string { return "" }, "malformed"},
			{func() string {
				return p.sign(jose.SigningKey{Algorithm: jose.ES256, Key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}, nil)
			}, "signature"},
			{func() string {
				return p.sign(jose.SigningKey{Algorithm: jose.HS256, Key: must(p.key.PublicKey.Bytes())}, nil)
			}, "malformed"},
			{func() string { return p.vouch(claims{"iss": p.issuer + "/other"}) }, "different provider"},
			{func() string { return p.vouch(claims{"aud": "other"}) }, "audience"},
			{func() string { return p.vouch(claims{"aud": nil}) }, "audience"},
			{func() string { return p.vouch(claims{"aud": []string{"wattlease", "other"}, "azp": "other"}) }, "another client"},
			{func() string { return p.vouch(claims{"exp": time.Now().Unix()}) }, "expired"},
			{func() string { return p.vouch(claims{"exp": nil}) }, "expired"},
			{func() string { return p.vouch(claims{"groups": []any{"Operators", "staff", 7, claims{}}}) }, "in no group"},
			{func() string { return p.vouch(claims{"groups": nil}) }, "somebody else's"},
			{func() string { return p.vouch(claims{"preferred_username": "*"}) }, "letters, digits"},
			{func() string { return p.vouch(claims{"preferred_username": "ana\n"}) }, "letters, digits"},
		} {
			p.change(func() { p.userinfo = claims{"sub": "2", "groups": []string{"admins"}} })
			if signed, err := r.signInWith(p, c.idToken()); signed.Token != "" || !strings.Contains(fmt.Sprint(err), c.why) {
				t.Errorf("case %d: got %+v and %v, want a refusal with %q", i, signed, err, c.why)
			}
		}
		r.wantEverywhere(p.vouch(nil), http.StatusUnauthorized, "unknown")
	})
}

func TestTheFileSaysWhereNamesAndGroupsComeFrom(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		p.change(func() {
			p.userinfo = claims{"sub": "1", "groups": []string{"viewers"}, "preferred_username": "admin", "email": "cy@keller.example", "email_verified": true}
		})
		const byMail = "name_claim: email\ndomain: keller.example\n"
		for _, c := range []struct {
			lines string
			said  claims
			want  string
		}{
			{"", claims{"groups": nil}, "user:ana viewer"},
			{"", claims{"groups": "admins"}, "user:ana admin"},
			{"groups_claim: realm.roles\n", claims{"realm": claims{"roles": []string{"researchers"}}}, "user:ana researcher"},
			{"groups_claim: roles\n", nil, `no claim "roles"`},
			{byMail, claims{"email": "ben@Keller.example", "email_verified": true}, "user:ben operator"},
			{byMail, claims{"email": "ben@keller.example"}, "not verified"},
			{byMail, claims{"email": "ben@\u212Aeller.example", "email_verified": true}, "does not end in"},
			{byMail, claims{"email": "ben@other.example@keller.example", "email_verified": true}, "does not end in"},
			{byMail, claims{"email": "cy@keller.example"}, "user:cy operator"}, // only its userinfo says that it is verified
			{"ca_file: private-path\n", nil, "that root's log says why"},
			{"sesion: 1h\n", nil, "that root's log says why"},
		} {
			r.configure(p, groupsOfRoles+c.lines)
			signed, err := r.signInWith(p, p.vouch(c.said))
			got := fmt.Sprint(err)
			if err == nil {
				got = signed.Account.Name + " " + signed.Account.Role
			}
			if !strings.Contains(got, c.want) || strings.Contains(got, "private-path") {
				t.Errorf("%q with %v: got %s, want %s", c.lines, c.said, got, c.want)
			}
		}
		if !strings.Contains(r.Log.String(), "line 7: sesion: unknown key") {
			t.Error("no root's log says why")
		}
	})
}

func TestASessionCannotBeChangedOrRespelt(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		token := r.session(p, "ana", api.RoleViewer)
		body, tag, _ := strings.Cut(strings.TrimPrefix(token, "wls_"), ".")
		raised := bytes.Replace(must(base64.RawURLEncoding.DecodeString(body)), []byte("viewer"), []byte("admin"), 1)
		other := start(t)
		other.configure(p, groupsOfRoles)
		for _, forged := range []string{
			"wls_" + base64.RawURLEncoding.EncodeToString(raised) + "." + tag, token + "=", token + ".", token[:len(token)-1], "wls_" + body, other.session(p, "ana", api.RoleAdmin),
		} {
			r.wantEverywhere(forged, http.StatusUnauthorized, "not one of this cluster's")
		}
	})
}

func TestSessionsExpireAndCanBeEnded(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		laptop, phone, ben := r.session(p, "ana", api.RoleOperator), r.session(p, "ana", api.RoleOperator), r.session(p, "ben", api.RoleResearcher)
		namesake := r.Token("ana", api.RoleViewer)
		must(0, r.Client(laptop).SignOut(t.Context()))
		r.wantEverywhere(laptop, http.StatusUnauthorized, "was ended")
		r.wantEverywhere(phone, http.StatusOK, "user:ana")

		must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: "user:ana"}))
		r.want(1, phone, "/v1/cap", `{"cap_w":500000}`, http.StatusUnauthorized, "was ended")
		again := r.session(p, "ana", api.RoleOperator)
		for id := range r.Roots {
			r.StopRoot(id)
			r.StartRoot(id)
			time.Sleep(5 * time.Second)
		}
		r.wantEverywhere(phone, http.StatusUnauthorized, "was ended")
		for _, token := range []string{again, ben, namesake} {
			r.wantEverywhere(token, http.StatusOK, "")
		}
		must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: "user:*"}))
		r.wantEverywhere(ben, http.StatusUnauthorized, "was ended")

		r.configure(p, groupsOfRoles+"session: 20s\n")
		short := r.session(p, "ana", api.RoleOperator)
		time.Sleep(17 * time.Second)
		r.wantEverywhere(short, http.StatusOK, "")
		time.Sleep(5 * time.Second)
		r.wantEverywhere(short, http.StatusUnauthorized, "expired at")
	})
}

func TestAnApprovalFromBeforeARevocationGivesNoSession(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		p.change(func() { p.idToken = p.vouch(nil) })
		signed, err := r.Client("").SignIn(t.Context(), func(api.SignInCode) { must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: "user:ana"})) })
		if signed.Token != "" || !strings.Contains(fmt.Sprint(err), "were ended after this code was made") {
			t.Errorf("got %+v and %v", signed, err)
		}
		r.want(1, "", "/v1/sign-in/finish", `{"device_code":"secret"}`, http.StatusForbidden, "not from these roots") // the provider's own has no date
	})
}

func TestASignOutAtARehearsalDoesNotSucceed(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		token, m := r.session(p, "ana", api.RoleAdmin), machines{r.Cluster, t}
		backup := m.backUp()
		for _, root := range r.Roots {
			root.Rehearse = true
		}
		m.recover(backup)
		if problem, _ := errors.AsType[*api.Problem](r.Client(token).SignOut(t.Context())); problem == nil || problem.Cause != api.SessionRehearsed {
			t.Errorf("got %+v", problem)
		}
	})
}

func TestASlowOrBusyProviderStillSignsPeopleIn(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		var polls []time.Time
		p.change(func() {
			p.instead["/token"] = func(w http.ResponseWriter, _ *http.Request) {
				if polls = append(polls, time.Now()); len(polls) == 1 {
					http.Error(w, `{"error":"slow_down"}`, http.StatusTooManyRequests)
					return
				}
				time.Sleep(3 * time.Second)
				fmt.Fprintf(w, `{"id_token":%q}`, p.vouch(nil))
			}
			p.instead["/keys"] = func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(3 * time.Second)
				_ = json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Public()}}})
			}
		})
		if _, err := r.signInWith(p, ""); err != nil || polls[1].Sub(polls[0]) < 10*time.Second { // of virtual time
			t.Errorf("got %v, after polls at %v", err, polls)
		}
	})
}

func TestOneAddressHasOneShareOfSignInsThroughAllRoots(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, _ *provider) {
		follower := r.leader()%3 + 1
		key := signin.Key(must(r.Config.SessionKey()))
		ca := must(r.Config.CA())
		transport := client.NewTransport(ca)
		transport.DialContext = r.Host.Dial
		defer transport.CloseIdleConnections()
		startFrom := func(caller string) int {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+r.Config.Roots[follower-1]+"/v1/sign-in/start", nil))
			request.Header.Set("Wattlease-Sign-In-Caller", caller)
			answer, err := transport.RoundTrip(request)
			must(0, err)
			must(0, answer.Body.Close())
			return answer.StatusCode
		}
		for i := 0; startFrom(fmt.Sprint("forged", i)) == http.StatusOK; i++ {
			if i > 250 {
				t.Fatal("a caller can choose its address")
			}
		}
		if status := startFrom(key.SignCaller("192.0.2.1")); status != http.StatusOK {
			t.Errorf("another caller, through the same root, got %d", status)
		}
	})
}

func TestARestoreEndsEverySession(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		token := r.session(p, "ana", api.RoleAdmin)
		m := machines{r.Cluster, t}
		backup := m.backUp()
		must(r.Admin.RevokeToken(t.Context(), api.RevokeToken{Name: "user:ana"}))
		m.recover(backup)
		r.wantEverywhere(token, http.StatusUnauthorized, "recovered")
		r.want(1, "", "/v1/sign-in/start", "{}", http.StatusConflict, "wattlease confirm")
		r.want(1, "", "/v1/sign-in/finish", `{"device_code":"secret"}`, http.StatusConflict, "wattlease confirm")
		must(m.withRootsKeys(r.AdminToken).ConfirmTokens(t.Context(), api.ConfirmTokens{}))
		r.wantEverywhere(token, http.StatusUnauthorized, "recovered")
		r.wantEverywhere(r.session(p, "ana", api.RoleAdmin), http.StatusOK, "user:ana")
	})
}

func TestNothingElseWaitsForAProviderThatHangs(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		token, leader := r.session(p, "ana", api.RoleOperator), r.leader()
		p.change(func() { p.instead[""] = func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() } })
		var stuck sync.WaitGroup
		for range 80 {
			stuck.Go(func() {
				r.want(leader, "", "/v1/sign-in/start", "{}", http.StatusConflict, "Tokens and earlier sessions still work")
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		r.want(leader, token, "/v1/cap", `{"cap_w":500000}`, http.StatusOK, "revision")
		r.want(leader, r.AdminToken, "/v1/status", "", http.StatusOK, "500000")
		if took := time.Since(began); took > time.Second { // of virtual time
			t.Errorf("two calls took %v", took)
		}
		stuck.Wait()
		r.StopRoot(leader)
		r.StartRoot(leader)
		time.Sleep(5 * time.Second)
		r.wantEverywhere(token, http.StatusOK, "user:ana")
	})
}

func TestASignInOutlastsOutagesAndEndsWhenTheProviderSaysSo(t *testing.T) {
	withProvider(t, func(t *testing.T, r rig, p *provider) {
		answers := make(chan string, 3)
		p.change(func() {
			p.instead["/token"] = func(w http.ResponseWriter, _ *http.Request) {
				answer := "authorization_pending"
				select {
				case answer = <-answers:
				default:
				}
				switch answer {
				case "down":
					w.WriteHeader(http.StatusBadGateway)
				case "approved":
					fmt.Fprintf(w, `{"id_token":%q}`, p.vouch(nil))
				default:
					http.Error(w, fmt.Sprintf(`{"error":%q}`, answer), http.StatusBadRequest)
				}
			}
		})
		for want, said := range map[string][]string{"<nil>": {"down", "slow_down", "approved"}, "declined": {"access_denied"}, "expired, and the person has not": nil} {
			for _, answer := range said {
				answers <- answer
			}
			leader := r.leader()
			_, err := r.Client("").SignIn(t.Context(), func(api.SignInCode) { r.StopRoot(leader) })
			if r.StartRoot(leader); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("after %q: got %v, want %s", said, err, want)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestRootsFollowAProviderOnlyToSafeAddresses(t *testing.T) {
	withProvider(t, func(_ *testing.T, r rig, p *provider) {
		const discovery = "/.well-known/openid-configuration"
		for _, c := range []struct{ path, answer, why string }{
			{discovery, `{"issuer":"https://other.invalid"}`, "did not match"},
			{discovery, fmt.Sprintf(`{"issuer":%q}`, p.issuer), "does not offer the device flow"},
			{discovery, fmt.Sprintf(`{"issuer":%q,"device_authorization_endpoint":"http://other.invalid/"}`, p.issuer), "only https"},
			{"/device", `{"device_code":"a","user_code":"b","verification_uri":"javascript:alert(1)"}`, "no https address"},
			{"/device", strings.Repeat(" ", 2<<20), "too large"},
		} {
			p.change(func() {
				p.instead = map[string]http.HandlerFunc{c.path: func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, c.answer) }}
			})
			r.want(2, "", "/v1/sign-in/start", "{}", http.StatusConflict, c.why)
		}
	})
}
