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

const tokenPrefix = "wls_"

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
	data, _ := json.Marshal(s) // it has only strings and numbers
	return k.withTag(tokenPrefix + encoding.EncodeToString(data))
}

func (k Key) withTag(body string) string {
	tag := hmac.New(sha256.New, k)
	tag.Write([]byte(body))
	return body + "." + encoding.EncodeToString(tag.Sum(nil))
}

// Open returns the session of a token that this key signed. It compares whole texts, so a session
// has one spelling, and its hash can stand for it.
func (k Key) Open(token string) (s Session, signed bool) {
	body, _, _ := strings.Cut(token, ".")
	if len(k) == 0 || !IsSession(token) || !hmac.Equal([]byte(k.withTag(body)), []byte(token)) {
		return s, false
	}
	data, err := encoding.DecodeString(strings.TrimPrefix(body, tokenPrefix))
	return s, err == nil && json.Unmarshal(data, &s) == nil
}
