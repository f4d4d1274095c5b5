package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/verify/lab/child"
)

// load is some callers that each call again as soon as they are answered, whatever the answer.
type load struct {
	role    string // of their tokens; empty for none
	tokens  int
	callers int
	pause   time.Duration // between the starts of one caller's calls

	// call returns the path and body of the load's nth call. With no body, it is a GET.
	call    func(n int) (path, body string)
	padding int  // bytes of headers
	unread  bool // answers are never read

	// If call is nil, they only connect, and keep the connection or shake hands and close it.
	keep bool

	toFollower bool
	from       net.IP // a loopback address other than the operator's; nil for the same
}

// sender sends one case's loads to a cluster that the benchmark has started.
type sender struct {
	Case    string        `arg:""`
	Cluster string        `required:""`
	For     time.Duration `required:""`

	admin  client.Config
	status api.Status

	accepted, limited, refused, unanswered atomic.Int64
}

func (s *sender) Run() (err error) {
	if s.admin, err = adminOf(s.Cluster); err != nil {
		return err
	}
	for _, root := range s.admin.Roots {
		if address, _ := netip.ParseAddrPort(root); !address.Addr().IsLoopback() {
			return errors.New("these loads are only for a cluster on loopback")
		}
	}
	s.admin.UserAgent = child.OwnAgent
	admin, err := client.New(s.admin)
	if err != nil {
		return err
	}
	if s.status, err = admin.Status(context.Background()); err != nil {
		return err
	}
	if _, err := admin.AddNodes(context.Background(), api.AddNodes{Nodes: silentNodes}); err != nil {
		return err
	}
	loads := casesByName()[s.Case]
	tokens, err := s.makeTokens(loads)
	if err != nil {
		return err
	}
	fmt.Println("ready")
	ctx, cancel := context.WithTimeout(context.Background(), s.For)
	defer cancel()
	for i, l := range loads {
		s.start(ctx, l, tokens[i])
	}
	<-ctx.Done() // and the callers end with the process
	fmt.Printf("%d/%d/%d/%d\n", s.accepted.Load(), s.limited.Load(), s.refused.Load(), s.unanswered.Load())
	return nil
}

func (s *sender) makeTokens(loads []load) ([][]string, error) {
	tokens := make([][]string, len(loads))
	for i, l := range loads {
		for k := range l.tokens {
			account, err := newAccount(s.admin, fmt.Sprintf("load-%d-%d", i, k), l.role)
			if err != nil {
				return nil, err
			}
			tokens[i] = append(tokens[i], account.Token)
		}
		if l.tokens == 0 {
			tokens[i] = []string{"unknown"}
		}
	}
	return tokens, nil
}

func (s *sender) start(ctx context.Context, l load, tokens []string) {
	root := rootIn(s.status, api.RootLeader)
	if l.toFollower {
		root = rootIn(s.status, api.RootFollower)
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: l.from}}
	transports := make([]*http.Transport, max(len(tokens), 4))
	for i := range transports {
		transports[i] = client.NewTransport(s.admin.CA)
		transports[i].DialContext, transports[i].HTTP2 = dialer.DialContext, &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	}
	header := http.Header{"User-Agent": {child.OwnAgent}, "Padding": {strings.Repeat("x", l.padding)}} // the lab would note each other call on disk
	var calls atomic.Int64
	for caller := range l.callers {
		transport, header := transports[caller%len(transports)], header.Clone()
		header.Set("Authorization", "Bearer "+tokens[caller%len(tokens)])
		go func() {
			for ctx.Err() == nil {
				began := time.Now()
				if l.call == nil {
					s.connect(ctx, l, dialer, root)
				} else {
					path, body := l.call(int(calls.Add(1)))
					s.send(ctx, l, transport, newRequest(ctx, "https://"+root+path, body, header))
				}
				time.Sleep(l.pause - time.Since(began))
			}
		}()
	}
}

func newRequest(ctx context.Context, url, body string, header http.Header) *http.Request {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body)) // the cases' paths are valid
	request.Header = header
	return request
}

func (s *sender) send(ctx context.Context, l load, transport *http.Transport, request *http.Request) {
	response, err := transport.RoundTrip(request)
	if err != nil {
		s.unanswered.Add(1)
		return
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		s.accepted.Add(1)
		if l.unread {
			<-ctx.Done()
		}
	case http.StatusTooManyRequests:
		s.limited.Add(1)
	default:
		s.refused.Add(1)
	}
	_, _ = io.Copy(io.Discard, response.Body) // only the status counts
}

func (s *sender) connect(ctx context.Context, l load, dialer *net.Dialer, root string) {
	secure := tls.Dialer{NetDialer: dialer, Config: &tls.Config{RootCAs: s.admin.CA, NextProtos: []string{"h2"}}}
	conn, err := secure.DialContext(ctx, "tcp", root)
	if err != nil {
		s.unanswered.Add(1)
		return
	}
	defer conn.Close()
	s.accepted.Add(1)
	if l.keep {
		_, _ = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00") // HTTP/2's greeting
		_, _ = io.Copy(io.Discard, conn)                                                                    // until the root closes it
	}
}
