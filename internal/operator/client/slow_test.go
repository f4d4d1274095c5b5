package client_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
)

func TestASlowReadIsToldApartFromAnOutage(t *testing.T) {
	working := leader(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for want, second := range map[string]*scripted{"root 2 leads, but": working, "no leading root answered": {paused: true}} {
		clustertest.VirtualSubtest(t, want, func(t *testing.T) {
			config := serve(t, &scripted{}, second)
			config.Timeout = 3 * time.Second
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := c.Status(t.Context()); err == nil || !strings.HasPrefix(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}
