package cluster

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
)

// A session lasts this long unless the file says otherwise, and never longer than longestSession.
const defaultSession, longestSession = 12 * time.Hour, 7 * 24 * time.Hour

// SignIn names an OpenID Connect provider, and says which of its groups get which roles.
type SignIn struct {
	Issuer, ClientID, ClientSecret string
	CAFile                         string // that signs the provider's certificate; the system's if empty
	Scopes                         []string

	NameClaim, GroupsClaim string
	Domain                 string // if set, a name must end in @Domain, which is taken off

	Admin, Operator, Viewer, Researcher []string // groups

	Session time.Duration
}

// SignInFile returns the path of the file that turns sign-in on. It is apart from the cluster file, which holds no secret.
func (c *Config) SignInFile() string { return filepath.Join(c.Dir, rootsDir, "sign-in.yaml") }

// SignIn reads that file.
func (c *Config) SignIn() (*SignIn, error) {
	path := c.SignInFile()
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	in, err := parseSignIn(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if in.CAFile != "" && !filepath.IsAbs(in.CAFile) {
		in.CAFile = filepath.Join(filepath.Dir(path), in.CAFile)
	}
	if in.ClientSecret != "" {
		_, err = readSecret(path) // for its check of the mode
	}
	return in, err
}

func parseSignIn(data []byte) (*SignIn, error) {
	mapping, err := onlyMapping(data, text.ExplainSecretYAML, "this is no file for sign-in, which needs an issuer and a client_id")
	if err != nil {
		return nil, err
	}
	in := &SignIn{Scopes: []string{"profile", "groups"}, GroupsClaim: "groups"}
	session := defaultSession.String()
	fields := []field{{key: "issuer", value: &in.Issuer}, {key: "client_id", value: &in.ClientID}}
	for key, value := range map[string]any{
		"client_secret": &in.ClientSecret, "ca_file": &in.CAFile, "scopes": &in.Scopes, "name_claim": &in.NameClaim, "groups_claim": &in.GroupsClaim, "domain": &in.Domain,
		"admin": &in.Admin, "operator": &in.Operator, "viewer": &in.Viewer, "researcher": &in.Researcher, "session": &session,
	} {
		fields = append(fields, field{key: key, value: value, optional: true})
	}
	lines, err := decodeFields(mapping, fields)
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(mapping.Content, 2) {
		if isBlank(pair[1]) || slices.ContainsFunc(pair[1].Content, isBlank) {
			return nil, fieldError{pair[0].Value, pair[0].Line, errors.New("has an empty value")}
		}
	}
	if in.Session, err = calendar.ParseLength(session); err != nil || in.Session < time.Second || in.Session > longestSession {
		return nil, fieldError{"session", lines["session"], fmt.Errorf("want a time from 1s to %.0fh, such as 12h", longestSession.Hours())}
	}
	if issuer, err := url.Parse(in.Issuer); err != nil || !IsProtected(issuer) || issuer.User != nil || strings.ContainsAny(in.Issuer, "?#") {
		return nil, fieldError{"issuer", lines["issuer"], errors.New("want an address such as https://login.example.org/realms/lab")}
	}
	if strings.ContainsAny(in.Domain, "@ ") {
		return nil, fieldError{"domain", lines["domain"], errors.New("want only what follows the @, such as example.org")}
	}
	if in.NameClaim == "" { // at some providers people can edit each of the usual claims, and so take another's name
		return nil, errors.New("name_claim is missing: name a claim that people cannot edit at your provider, such as preferred_username, email or sub")
	}
	if len(slices.Concat(in.Admin, in.Operator, in.Viewer, in.Researcher)) == 0 {
		return nil, errors.New("no group has a role; list some under admin, operator, viewer or researcher")
	}
	return in, nil
}

func isBlank(n *yaml.Node) bool {
	return n.Kind == yaml.ScalarNode && (n.ShortTag() == "!!null" || strings.TrimSpace(n.Value) == "")
}

// IsProtected reports whether nobody on the network can pose as a web address: it has TLS, or is on this machine.
func IsProtected(address *url.URL) bool {
	ip, _ := netip.ParseAddr(address.Hostname()) // a name is no loopback address
	return address.Scheme == "https" && address.Hostname() != "" || address.Scheme == "http" && (ip.IsLoopback() || address.Hostname() == "localhost")
}

// SessionKey returns the secret with which the roots sign sessions.
func (c *Config) SessionKey() (string, error) { return c.deriveKey("sessions") }
