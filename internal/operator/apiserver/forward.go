package apiserver

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"wattlease/internal/base/limit"
	"wattlease/internal/operator/api"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
)

// electionWait is how long a request that may be forwarded waits for a leader.
const electionWait = time.Second

// await returns the replicas' status once it is as wanted, or when ctx ends.
func (s *server) await(ctx context.Context, wanted func(consensus.Status) bool) consensus.Status {
	for {
		changed := s.root.Changed()
		status := s.root.Replicas()
		if wanted(status) {
			return status
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status
		}
	}
}

// canForward is false on a root that has not caught up, which answers nothing
// but what it is.
func canForward(status consensus.Status) bool {
	return status.Phase() == consensus.Trusted && status.Leader != 0 && status.Leader != status.ID
}

// atLeader serves a request on the leader. Another root passes it on, since curl
// and browsers drop a token when they are redirected.
func (s *server) atLeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, direct := s.root.Replicas(), r.Header.Get(api.HeaderDirect) != ""
		if !status.Leading && !direct {
			ctx, cancel := context.WithTimeout(r.Context(), electionWait)
			status = s.await(ctx, func(now consensus.Status) bool { return now.Leading || canForward(now) || now.Waiting != "" })
			cancel()
		}
		switch {
		case status.Leading:
			next.ServeHTTP(w, r)
		case direct || !canForward(status):
			writeProblem(w, s.undone(root.ErrNotLeader))
		default:
			s.forward(w, r, status.Leader)
		}
	})
}

// forward gives up when another root leads, and not only when a paused one times out.
func (s *server) forward(w http.ResponseWriter, r *http.Request, leader int) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		s.await(ctx, func(now consensus.Status) bool { return now.Leader != leader && now.Leader != 0 })
		cancel()
	}()
	s.claimForNewToken(r.WithContext(ctx))
	transport := s.peers
	if s.kindAt[r.URL.Path].HasPass() && r.ContentLength <= smallBody {
		transport = s.capPeers
	}
	proxy := httputil.ReverseProxy{
		Transport: transport,
		ErrorLog:  slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "https", Host: s.root.Find(leader).Endpoint})
			r.Out.URL.RawQuery = r.In.URL.RawQuery // the proxy drops what is malformed, which the leader must refuse
			r.Out.Header.Set(api.HeaderDirect, "1")
			r.Out.Header.Del("Origin") // this root has answered that already
		},
		ModifyResponse: func(response *http.Response) error {
			for name := range w.Header() {
				response.Header.Del(name)
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, _ error) {
			if r.Method == http.MethodPost {
				writeProblem(w, unknownOutcome())
			} else {
				writeProblem(w, problemf(api.CodeNotLeader, "root %d stopped answering; try again", leader))
			}
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// claimForNewToken asks the leader about a token that this root has not heard of, before a large
// body is passed on. The connection would otherwise stay anonymous, and be paced too hard for that body.
func (s *server) claimForNewToken(r *http.Request) {
	small := 0 <= r.ContentLength && r.ContentLength <= smallBody
	if _, known := s.recognize(r); known || small {
		return
	}
	if account, err := s.identify(r); err == nil { // a refusal comes again, as the answer to the call
		limit.ConnOf(r.Context()).Claim(account.Name)
	}
}
