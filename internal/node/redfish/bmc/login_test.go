package bmc

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	p <- far
	return near, nil
}

func TestASharedBMCThatRefusesForAWhileIsTriedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		silence, refusing time.Duration
		refusals          int64
		recovers          bool
	}{
		"it refuses two calls at once": {0, 2 * time.Second, 2, true},
		"the password is changed":      {0, time.Hour, 3, false},
		"it refuses while it boots":    {time.Minute, 30 * time.Second, 1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var refusals, refusesUntil atomic.Int64
			listener := make(pipes)
			server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(100 * time.Millisecond)
				if r.Header.Get("Authorization") != "" && time.Now().Unix() < refusesUntil.Load() {
					refusals.Add(1)
					w.WriteHeader(http.StatusUnauthorized)
				}
				_, _ = w.Write([]byte("{}"))
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			file := filepath.Join(t.TempDir(), "password")
			if err := os.WriteFile(file, []byte("secret"), 0o600); err != nil {
				t.Fatal(err)
			}
			client := NewClient(Access{URL: "http://bmc", User: "u", PasswordFile: file, Basic: true, Dial: listener.dial}, "")
			defer client.CloseIdle()
			get := func() error {
				_, err := client.Get(t.Context(), "/redfish/v1/Systems", new(struct{}))
				return err
			}
			if err := get(); err != nil {
				t.Fatal(err)
			}
			time.Sleep(c.silence)
			refusesUntil.Store(time.Now().Add(c.refusing).Unix())
			for range 100 {
				var nodes sync.WaitGroup
				for range 4 {
					nodes.Go(func() { _ = get() })
				}
				nodes.Wait()
				time.Sleep(2 * time.Second)
			}
			if err := get(); refusals.Load() != c.refusals || (err == nil) != c.recovers {
				t.Errorf("%s: the password was refused %d times, and a call now gives %v", name, refusals.Load(), err)
			}
		})
	}
}

func TestAPasswordThatABMCQuotesIsNotPassedOn(t *testing.T) {
	for _, answer := range []string{
		`{"error": {"message": "The value 'se\"cret' has the wrong format"}}`,
		`{"error": {"@Message.ExtendedInfo": [{"Message": "The value 'se\"cret' has the wrong format"}]}}`,
		`the wrong format: {"Password": "se\"cret"}`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				w.WriteHeader(http.StatusBadRequest)
				_, _ = io.WriteString(w, answer)
			} else {
				_, _ = io.WriteString(w, "{}")
			}
		}))
		file := filepath.Join(t.TempDir(), "password")
		if err := os.WriteFile(file, []byte(`se"cret`), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := NewClient(Access{URL: server.URL, User: "u", PasswordFile: file}, "").Get(t.Context(), "/redfish/v1/Systems", new(struct{}))
		if server.Close(); err == nil || strings.Contains(err.Error(), "cret") || !strings.Contains(err.Error(), "wrong format") {
			t.Errorf("%s gives %v", answer, err)
		}
	}
}
