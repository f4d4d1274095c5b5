package signin

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/config/cluster"
)

func TestAProvidersCertificateMustBeTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"issuer":"https://%s","device_authorization_endpoint":"https://%[1]s/device"}`, r.Host)
	}))
	defer server.Close()
	config := &cluster.SignIn{Issuer: server.URL}
	discover := func() error {
		web, err := NewClient(config.CAFile, nil)
		if err == nil {
			_, err = Discover(t.Context(), config, web)
		}
		return err
	}
	if err := discover(); errors.Is(err, ErrNoAnswer) || !strings.Contains(fmt.Sprint(err), "certificate") {
		t.Errorf("with the system's certificates: %v", err)
	}
	config.CAFile = filepath.Join(t.TempDir(), "provider.pem")
	written := os.WriteFile(config.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600)
	if err := discover(); errors.Join(written, err) != nil {
		t.Errorf("with its own: %v, %v", written, err)
	}
}

// Each of these offers both ways to send a secret, and behaves as that provider's source or its users' reports show.
func TestASignInStartsAtProvidersThatAreParticular(t *testing.T) {
	for name, refuses := range map[string]func(r *http.Request, inHeader, inForm bool) string{
		"Dex reads only the form": func(_ *http.Request, _, inForm bool) string {
			return map[bool]string{false: "server_error"}[inForm] // in truth only once the person has approved
		},
		"Okta takes no id beside the header": func(r *http.Request, inHeader, _ bool) string {
			return map[bool]string{true: "invalid_request"}[inHeader && r.PostForm.Has("client_id")]
		},
		"the client was registered for the header": func(_ *http.Request, inHeader, inForm bool) string {
			return map[bool]string{true: "invalid_client"}[inForm || !inHeader]
		},
		"Keycloak has no scope for groups": func(r *http.Request, _, _ bool) string {
			return map[bool]string{false: "invalid_scope"}[r.PostForm.Get("scope") == "openid profile"]
		},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, password, _ := r.BasicAuth()
			if r.Method == http.MethodGet {
				fmt.Fprintf(w, `{"issuer":"http://%s","device_authorization_endpoint":"http://%[1]s/device",
					"token_endpoint_auth_methods_supported":["client_secret_basic","client_secret_post"]}`, r.Host)
			} else if code := refuses(r, password == "s", r.PostFormValue("client_secret") == "s"); code != "" {
				http.Error(w, fmt.Sprintf(`{"error":%q}`, code), http.StatusBadRequest)
			} else {
				fmt.Fprint(w, `{"device_code":"d","user_code":"u","verification_uri":"https://login.example.org"}`)
			}
		}))
		config := &cluster.SignIn{Issuer: server.URL, ClientID: "wattlease", ClientSecret: "s", Scopes: []string{"profile", "groups"}}
		provider, err := Discover(t.Context(), config, server.Client())
		if err == nil {
			_, err = provider.Start(t.Context())
		}
		if server.Close(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
