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
