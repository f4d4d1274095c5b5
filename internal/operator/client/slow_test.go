package client_test

import (
	"context"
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

func TestABackupGoesOnForAsLongAsBytesArrive(t *testing.T) {
	for gap, whole := range map[time.Duration]bool{2 * time.Second: true, 4 * time.Second: false} {
		clustertest.VirtualSubtest(t, gap.String(), func(t *testing.T) {
			config := serve(t, leader(func(w http.ResponseWriter, r *http.Request) {
				for range 5 {
					_, _ = w.Write([]byte("x"))
					w.(http.Flusher).Flush()
					select {
					case <-time.After(gap):
					case <-r.Context().Done():
						return
					}
				}
			}))
			config.Timeout = 3 * time.Second
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			if file, err := c.Backup(t.Context(), false); (string(file) == "xxxxx") != whole || (err == nil) != whole {
				t.Errorf("got %q and %v", file, err)
			}
		})
	}
}

func TestABackupThatKeepsFailingEnds(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"with a reason": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusGatewayTimeout)
			_, _ = w.Write([]byte(`{"code": "unknown", "message": "the disk is full"}`))
		},
		"halfway": func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write([]byte("x"))
			w.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond)
			panic(http.ErrAbortHandler)
		},
	} {
		clustertest.VirtualSubtest(t, name, func(t *testing.T) {
			config := serve(t, leader(fail))
			config.Timeout = 3 * time.Second
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*config.Timeout)
			defer cancel()
			if _, err := c.Backup(ctx, false); err == nil || ctx.Err() != nil {
				t.Errorf("it ended with %v, and its caller's patience with %v", err, ctx.Err())
			}
			time.Sleep(time.Second) // for the last try's handler
		})
	}
}
