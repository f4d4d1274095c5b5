package meterd

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/meter"
	"wattlease/internal/operator/meter/source"
)

// Sources are what one reading comes from.
type Sources []source.Source

// pollTimeout leaves a source time to connect and to ask.
const pollTimeout = 3 * time.Second

// Read polls each source once.
func (sources Sources) Read(ctx context.Context) (all []meter.Value, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, s := range sources {
		values, err := s.Read(ctx)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", s, err)
		}
		all = append(all, values...)
	}
	return all, nil
}

// areScraped reports whether all are a server's. Those of many circuits share queries, so they are best read at one moment.
func (sources Sources) areScraped() bool {
	return !slices.ContainsFunc(sources, func(s source.Source) bool {
		_, scraped := s.(*source.Prometheus)
		return !scraped
	})
}

// Close ends their connections.
func (sources Sources) Close() {
	for _, s := range sources {
		s.Close()
	}
}

// sources reads those of a meter, which give watts, or of a feed, whose values have no scale.
func (p *parser) sources(s *section, asking source.Asking, watts bool) (all Sources) {
	each := func(key string, parse func(*section, float64) source.Source, keys ...string) {
		for _, node := range s.items(key) {
			own := p.section(node, s.what+": "+key, append(keys, "scale")...)
			if own.require(watts || !own.has("scale"), "scale", "a feed has none; give lost_under as the source's own value"); watts {
				all = append(all, parse(own, read(own, "scale", scale)))
			} else {
				all = append(all, parse(own, 1))
			}
		}
	}
	prometheus := func(s *section, scale float64) source.Source { return p.prometheus(s, scale, asking) }
	each("modbus", p.modbus, "address", "unit", "register", "table", "type", "words")
	each("snmp", p.snmp, "address", "oid", "community_file", "user", "auth", "auth_secret_file", "privacy", "privacy_secret_file")
	each("prometheus", prometheus, "url", "query", "series", "token_file", "user", "password_file", "ca_file")
	s.require(len(all) > 0, "modbus, snmp or prometheus", "is missing")
	return all
}

type endpoint struct {
	host string
	port uint16
}

func address(usualPort uint16) func(string) (endpoint, error) {
	return func(s string) (endpoint, error) {
		host, digits, err := net.SplitHostPort(s)
		if err != nil {
			host, digits = strings.Trim(s, "[]"), strconv.Itoa(int(usualPort))
		}
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || port == 0 || host == "" || strings.ContainsAny(host, "/@ ") {
			return endpoint{}, fmt.Errorf("must be a host, or a host and a port, such as meter.example:%d", usualPort)
		}
		return endpoint{host, uint16(port)}, nil
	}
}

func (p *parser) modbus(s *section, scale float64) source.Source {
	at := read(s, "address", address(502))
	server := net.JoinHostPort(at.host, strconv.Itoa(int(at.port)))
	if p.gateways[server] == nil {
		p.gateways[server] = source.NewGateway(server)
	}
	return &source.Modbus{
		Gateway: p.gateways[server], Unit: uint8(read(s, "unit", wholeNumber(0, math.MaxUint8), 1)),
		Register:     uint16(read(s, "register", wholeNumber(0, math.MaxUint16))),
		Input:        read(s, "table", oneOf(map[string]bool{"holding": false, "input": true}), false),
		Type:         read(s, "type", oneOf(source.NumberTypes)),
		LowWordFirst: read(s, "words", oneOf(map[string]bool{"high_first": false, "low_first": true}), false),
		Scale:        scale,
	}
}

var numericOID = regexp.MustCompile(`^\.?\d+(\.\d+){2,}$`)

func oid(s string) (string, error) {
	if !numericOID.MatchString(s) {
		return "", errors.New("must be in numbers, such as .1.3.6.1.4.1.318.1.1.26.4.3.1.5.1; `snmptranslate -On` gives those")
	}
	return "." + strings.TrimPrefix(s, "."), nil
}

func (p *parser) snmp(s *section, scale float64) source.Source {
	at := read(s, "address", address(161))
	agent := &source.SNMP{Sockets: &p.sockets, Host: at.host, Port: at.port, OID: read(s, "oid", oid), Scale: scale, User: read(s, "user", plain, "")}
	s.require(s.has("community_file") != s.has("user"), "community_file", "give either that, for v2c, or a user, for v3")
	if agent.User == "" {
		for _, key := range []string{"auth", "auth_secret_file", "privacy", "privacy_secret_file"} {
			s.require(!s.has(key), key, "means nothing without a user")
		}
		agent.Community = read(s, "community_file", p.secret)
		return agent
	}
	agent.Auth, agent.AuthSecret = read(s, "auth", oneOf(source.AuthProtocols)), read(s, "auth_secret_file", p.secret)
	if s.has("privacy") || s.has("privacy_secret_file") {
		agent.Privacy, agent.PrivacySecret = read(s, "privacy", oneOf(source.PrivacyProtocols)), read(s, "privacy_secret_file", p.secret)
	}
	return agent
}

func serverURL(s string) (string, error) {
	u, err := url.Parse(s)
	switch {
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https":
		return "", errors.New("must be like http://prometheus.example:9090")
	case u.User != nil || u.RawQuery != "":
		return "", errors.New("must have no password and no query; use user and password_file, or token_file")
	}
	return s, nil
}

// serverKey is what the sources that share connections have in common.
type serverKey struct{ url, caFile string }

func (p *parser) prometheus(s *section, scale float64, asking source.Asking) source.Source {
	key, query := serverKey{read(s, "url", serverURL), read(s, "ca_file", plain, "")}, read(s, "query", plain)
	if p.servers[key] == nil {
		p.servers[key] = source.NewServer(key.url, read(s, "ca_file", p.authority, nil))
	}
	switch basic := s.has("user") || s.has("password_file"); {
	case s.has("token_file"):
		s.require(!basic, "token_file", "give either that, or a user and a password")
		asking.Authorization = "Bearer " + read(s, "token_file", p.secret)
	case basic:
		asking.Authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(read(s, "user", plain)+":"+read(s, "password_file", p.secret)))
	}
	series := p.servers[key].Source(query, asking)
	series.Series, series.Scale = read(s, "series", wholeNumber(1, 100_000), 1), scale
	return series
}

func (p *parser) path(s string) string {
	if filepath.IsAbs(s) {
		return s
	}
	return filepath.Join(p.dir, s)
}

func (p *parser) secret(path string) (string, error) {
	secret, err := cluster.ReadToken(p.path(path))
	if errors.Is(err, fs.ErrNotExist) { // the name may be the secret itself
		return "", fmt.Errorf("there is no such file; give the name of one that holds the secret, in %s or with its whole path", p.dir)
	}
	if err == nil && (secret == "" || strings.ContainsAny(secret, "\r\n")) {
		return "", fmt.Errorf("%s must hold the secret alone, on one line", p.path(path))
	}
	return secret, err
}

func (p *parser) authority(path string) (*x509.CertPool, error) {
	pem, err := text.Read(p.path(path))
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate in PEM", p.path(path))
	}
	return pool, err
}
