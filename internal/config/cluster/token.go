package cluster

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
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
func WriteToken(path, token string) error { return writeNew(path, []byte(token+"\n"), 0o600) }

// PassPrefix begins every Pass.
const PassPrefix = "wattlease-pass/"

// Pass returns what a client lists among its TLS protocols, so that a root can tell whose
// handshake it is. It travels in the clear, and the token cannot be worked out from it.
func Pass(hash TokenHash) string { return PassPrefix + hex.EncodeToString(hash[:8]) }
