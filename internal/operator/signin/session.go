// Package signin turns a person's sign-in at an OpenID Connect provider into a session, which
// any root can check by itself. Only a sign-in calls the provider.
package signin

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"
)

// The prefixes are signed too, so that none can pass for another.
const tokenPrefix, codePrefix, callerPrefix = "wls_", "wlc_", "wla_"

var encoding = base64.RawURLEncoding

// Session is all that the roots know of a person. Its holder can read it, and cannot change it.
type Session struct {
	Person
	At, Expires     int64  // in Unix milliseconds
	Epoch, Revision uint64 // the cluster's, when it began
	Nonce           string
}

// Key signs sessions.
type Key []byte

// IsSession reports whether a token claims to be a session.
func IsSession(token string) bool { return strings.HasPrefix(token, tokenPrefix) }

// Sign returns a new token for a session.
func (k Key) Sign(s Session) string {
	s.Nonce = rand.Text()[:13]
	return k.sign(tokenPrefix, s)
}

// Code is a provider's device code, with the moment before anybody could approve it. Its session dates from
// then, or an approval that was kept back would outlive a revocation.
type Code struct {
	Device          string
	Epoch, Revision uint64
}

// SignCode returns what a client polls with.
func (k Key) SignCode(c Code) string { return k.sign(codePrefix, c) }

// OpenCode returns what SignCode was given.
func (k Key) OpenCode(text string) (c Code, signed bool) {
	signed = k.open(codePrefix, text, &c)
	return c, signed
}

// SignCaller vouches for the address from which a root has passed on a step of a sign-in.
func (k Key) SignCaller(address string) string { return k.sign(callerPrefix, address) }

// OpenCaller returns what SignCaller was given.
func (k Key) OpenCaller(text string) (address string, signed bool) {
	signed = k.open(callerPrefix, text, &address)
	return address, signed
}

func (k Key) sign(prefix string, value any) string {
	data, _ := json.Marshal(value) // it has only strings and numbers
	return k.withTag(prefix + encoding.EncodeToString(data))
}

func (k Key) withTag(body string) string {
	tag := hmac.New(sha256.New, k)
	tag.Write([]byte(body))
	return body + "." + encoding.EncodeToString(tag.Sum(nil))
}

// Open returns the session of a token that this key signed. It compares whole texts, so a session
// has one spelling, and its hash can stand for it.
func (k Key) Open(token string) (s Session, signed bool) {
	signed = k.open(tokenPrefix, token, &s)
	return s, signed
}

func (k Key) open(prefix, text string, into any) bool {
	body, _, _ := strings.Cut(text, ".")
	if len(k) == 0 || !strings.HasPrefix(text, prefix) || !hmac.Equal([]byte(k.withTag(body)), []byte(text)) {
		return false
	}
	data, err := encoding.DecodeString(strings.TrimPrefix(body, prefix))
	return err == nil && json.Unmarshal(data, into) == nil
}
