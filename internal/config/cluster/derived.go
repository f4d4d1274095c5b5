package cluster

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
)

// PeerKey returns the secret with which roots call each other.
func (c *Config) PeerKey() (string, error) { return c.deriveKey("calls between roots") }

// RecoveryKey returns the secret by which a client shows that it can read the roots' files, as whoever recovers the roots can.
func (c *Config) RecoveryKey() (string, error) { return c.deriveKey("calls after a recovery") }

// deriveKey starts from the key of the roots' certificate, since managers have the secret for leases too.
func (c *Config) deriveKey(purpose string) (string, error) {
	certificate, err := c.RootCertificate()
	if err != nil {
		return "", err
	}
	private, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return "", err
	}
	key, err := hkdf.Key(sha256.New, private, nil, purpose, sha256.Size)
	return hex.EncodeToString(key), err
}
