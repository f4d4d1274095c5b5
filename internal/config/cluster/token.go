package cluster

import (
	"crypto/rand"
	"crypto/sha256"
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
