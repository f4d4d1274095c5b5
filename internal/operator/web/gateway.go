package web

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/client"
)

// Gateway serves the page on this machine's loopback, for a browser that does not
// trust the cluster's CA, and carries its calls to the roots over verified TLS. It
// holds no token, so it gives other users of the machine nothing.
type Gateway struct {
	listener  net.Listener
	server    *http.Server
	transport *http.Transport
}

// StartGateway serves until Close. Port 0 takes any free port.
func StartGateway(port int, roots *cluster.Directory, ca *x509.CertPool) (*Gateway, error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, fmt.Errorf("cannot serve the live page: %w; choose another port", err)
	}
	g := &Gateway{listener: listener, transport: client.NewTransport(ca)}
	g.transport.TLSClientConfig.ServerName = cluster.ServerName
	transport := client.Learning(g.transport, roots)
	handler := Following(roots.Addresses, func(addresses []string) http.Handler { return proxies(addresses, transport) })
	g.server = &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = g.server.Serve(listener) }() // it returns only after Close
	return g, nil
}

// proxies serves the page, and a path that leads to each root.
func proxies(roots []string, transport http.RoundTripper) http.Handler {
	roots = slices.DeleteFunc(slices.Clone(roots), func(address string) bool { return address == "" })
	bases := make([]string, len(roots))
	for i := range roots {
		bases[i] = fmt.Sprintf("/root/%d", i+1)
	}
	mux := pageMux(bases, nil)
	for i, address := range roots {
		mux.Handle(bases[i]+"/v1/", http.StripPrefix(bases[i], &httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(&url.URL{Scheme: "https", Host: address})
				r.Out.URL.RawQuery = r.In.URL.RawQuery // whole, for the root to judge
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				http.Error(w, err.Error(), http.StatusBadGateway) // the page shows it, and tries the next root
			},
		}))
	}
	return mux
}

// URL is the page's address. With a token, opening it signs in: the token is in
// the fragment, which browsers do not send and the page removes.
func (g *Gateway) URL(token string) string {
	address := "http://" + g.listener.Addr().String() + "/"
	if token == "" {
		return address
	}
	return address + "#" + url.Values{"token": {token}}.Encode()
}

// Close stops serving and drops all connections.
func (g *Gateway) Close() error {
	defer g.transport.CloseIdleConnections()
	return g.server.Close()
}
