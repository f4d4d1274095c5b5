// Package web serves the live page. The page is static and holds no secret: its
// scripts call the same API as any other client, with the user's token.
package web

import (
	"embed"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"wattlease/internal/operator/web/plot"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var pageFiles embed.FS

// Handler serves the page on a root, and passes every other path to the API. roots
// are the host:port of all replicas: a page whose own root dies goes on with another,
// so each lets the others' pages call it.
func Handler(roots []string, api http.Handler) http.Handler {
	var origins []string
	for _, address := range roots {
		if address != "" {
			origins = append(origins, "https://"+strings.ToLower(strings.TrimSuffix(address, ":443")))
		}
	}
	mux := pageMux(append([]string{""}, origins...), origins)
	mux.Handle("/", allowOrigins(origins, api))
	return mux
}

// Following returns a handler that is built again whenever the list of roots has changed.
func Following(roots func() []string, build func(roots []string) http.Handler) http.Handler {
	type built struct {
		http.Handler
		roots []string
	}
	var latest atomic.Pointer[built]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b, now := latest.Load(), roots()
		if b == nil || !slices.Equal(b.roots, now) {
			b = &built{build(now), now}
			latest.Store(b)
		}
		b.ServeHTTP(w, r)
	})
}

// pageMux serves the page's files. The page puts one of bases before each path of
// the API, and may connect to no other origin than its own and those given.
func pageMux(bases, origins []string) *http.ServeMux {
	policy := "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'; " +
		"connect-src " + strings.Join(append([]string{"'self'"}, origins...), " ")
	mux := http.NewServeMux()
	serve := func(pattern string, files http.HandlerFunc) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Referrer-Policy", "no-referrer")
			w.Header().Set("Cache-Control", "no-cache") // an upgraded root must not meet old scripts
			files(w, r)
		})
	}
	serve("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, pageFiles, "page/index.html") })
	serve("GET /page/{file}", http.FileServerFS(pageFiles).ServeHTTP)
	serve("GET /plot/", http.StripPrefix("/plot", http.FileServerFS(plot.Files)).ServeHTTP)
	serve("GET /page/roots.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(bases) // it fails only if the browser has gone
	})
	return mux
}

// allowOrigins lets pages from origins read next's answers. It grants nothing by
// itself, since tokens travel in a header and never in a cookie.
func allowOrigins(origins []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Add("Vary", "Origin")
		if origin := r.Header.Get("Origin"); slices.Contains(origins, origin) {
			w.Header().Set("Access-Control-Allow-Origin", origin)
			if r.Method == http.MethodOptions {
				w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Wattlease-Deadline-Ms, Wattlease-Sent-Ms")
				w.Header().Set("Access-Control-Max-Age", "3600")
				w.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
