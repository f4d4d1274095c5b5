package cluster

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
)

// NewToken draws a token. It has 128 random bits, so a fast hash is enough to store it.
func NewToken() (token string, hash TokenHash) {
	token = "wl_" + rand.Text()
	return token, sha256.Sum256([]byte(token))
}

// ReadToken reads a token from a file that only its owner can reach.
func ReadToken(path string) (string, error) {
	data, err := readSecret(path)
	return strings.TrimSpace(string(data)), err
}

// WriteToken makes a new file that ReadToken accepts.
func WriteToken(path, token string) error {
	if err := writeNew(path, []byte(token+"\n"), ownerOnly); err != nil {
		return err
	}
	return syncAll(path)
}

var tokenOrSession = regexp.MustCompile(`wl_[A-Z2-7]{26}|wls_[\w-]+\.[\w-]{43}`)

// HideTokens takes every token and session out of a text that was given one by mistake. What stands in its place is a valid name.
func HideTokens(s string) string {
	if !strings.Contains(s, "wl") { // as nearly all do not, and a list of jobs has many
		return s
	}
	return tokenOrSession.ReplaceAllString(s, "HIDDEN_TOKEN")
}

// PassPrefix begins every Pass.
const PassPrefix = "wattlease-pass/"

// Pass returns what a client lists among its TLS protocols, so that a root can tell whose
// handshake it is. It travels in the clear, and the token cannot be worked out from it.
func Pass(hash TokenHash) string { return PassPrefix + hex.EncodeToString(hash[:8]) }
