package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"wattlease/internal/operator/web"
)

func TestOnlyTheRootsPagesMayCallAcrossOrigins(t *testing.T) {
	handler := web.Handler([]string{"Root1:7400", "root2:443"}, http.NotFoundHandler())
	for origin, allowed := range map[string]bool{
		"https://root1:7400": true, "https://root2": true,
		"https://root1:7401": false, "http://root1:7400": false, "null": false,
	} {
		request, answer := httptest.NewRequest(http.MethodOptions, "/v1/cap", nil), httptest.NewRecorder()
		request.Header.Set("Origin", origin)
		handler.ServeHTTP(answer, request)
		if got := answer.Header().Get("Access-Control-Allow-Origin") != ""; got != allowed {
			t.Errorf("%s: allowed is %t, want %t", origin, got, allowed)
		}
	}
}

func TestPolicyAllowsOnlyThePagesOwnFilesAndTheRoots(t *testing.T) {
	answer := httptest.NewRecorder()
	web.Handler([]string{"root1:7400"}, http.NotFoundHandler()).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
	policy := answer.Header().Get("Content-Security-Policy")
	if !strings.HasPrefix(policy, "default-src 'none';") || strings.Contains(policy, "unsafe") ||
		!strings.HasSuffix(policy, "connect-src 'self' https://root1:7400") {
		t.Errorf("the policy is %q", policy)
	}
}
