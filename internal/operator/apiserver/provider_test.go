package apiserver_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/clustertest"
	"wattlease/internal/testutil/memnet"
)

type claims = map[string]any

// provider is an identity provider that says whatever a test wants. cmd/wattlease signs in at a real one.
type provider struct {
	issuer string
	key    *ecdsa.PrivateKey

	mu       sync.Mutex
	instead  map[string]http.HandlerFunc // by path; "" for all
	idToken  string                      // for the next code
	userinfo claims
}

const groupsOfRoles = "admin: [admins]\noperator: [operators, on-call]\nviewer: [viewers]\nresearcher: [researchers]\n"

func (r rig) startProvider() *provider {
	address := clustertest.FreeAddress(r.t)
	p := &provider{issuer: "http://" + address, key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), instead: map[string]http.HandlerFunc{}}
	server := &http.Server{Handler: p}
	listener := must(r.Host.Network.(*memnet.Network).Listen(netip.MustParseAddrPort(address)))
	go func() { _ = server.Serve(listener) }()
	r.t.Cleanup(func() { _ = server.Close() })
	r.configure(p, groupsOfRoles)
	return p
}

func (r rig) configure(p *provider, lines string) {
	if !strings.Contains(lines, "name_claim") {
		lines += "name_claim: preferred_username\n"
	}
	for _, root := range r.Roots {
		must(0, os.WriteFile(root.Cluster.SignInFile(), []byte("issuer: "+p.issuer+"\nclient_id: wattlease\n"+lines), 0o600))
	}
}

func (p *provider) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var answer any
	var instead http.HandlerFunc
	p.change(func() {
		if instead = p.instead[r.URL.Path]; instead == nil {
			instead = p.instead[""]
		}
		answer = map[string]any{
			"/.well-known/openid-configuration": claims{
				"issuer": p.issuer, "device_authorization_endpoint": p.issuer + "/device", "token_endpoint": p.issuer + "/token",
				"jwks_uri": p.issuer + "/keys", "userinfo_endpoint": p.issuer + "/me", "id_token_signing_alg_values_supported": []string{"ES256", "HS256", "none"},
			},
			"/device": claims{"device_code": "secret", "user_code": "ABCD", "verification_uri": p.issuer + "/approve", "expires_in": 60},
			"/token":  claims{"id_token": p.idToken, "access_token": "access"},
			"/keys":   jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Public()}}},
			"/me":     p.userinfo,
		}[r.URL.Path]
	})
	if instead != nil {
		instead(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer)
}

// sign returns the ID token of an operator called ana, with some claims changed, or left out if they are nil.
func (p *provider) sign(key jose.SigningKey, changed claims) string {
	said := claims{"iss": p.issuer, "aud": "wattlease", "sub": "1", "exp": time.Now().Add(time.Minute).Unix(), "preferred_username": "ana", "groups": []string{"staff", "operators"}}
	maps.Copy(said, changed)
	maps.DeleteFunc(said, func(_ string, value any) bool { return value == nil })
	return must(must(must(jose.NewSigner(key, nil)).Sign(must(json.Marshal(said)))).CompactSerialize())
}

func (p *provider) vouch(changed claims) string {
	return p.sign(jose.SigningKey{Algorithm: jose.ES256, Key: p.key}, changed)
}

func (r rig) signInWith(p *provider, idToken string) (api.SignedIn, error) {
	p.change(func() { p.idToken = idToken })
	return r.Client("").SignIn(r.t.Context(), func(api.SignInCode) {})
}

// session signs somebody in with a role.
func (r rig) session(p *provider, name, role string) string {
	return must(r.signInWith(p, p.vouch(claims{"preferred_username": name, "groups": []string{role + "s"}}))).Token
}
