package redfish

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"wattlease/internal/base/text"
)

// trust returns which certificates to take. A BMC's own is often made out to no name that reaches it, so it can be pinned instead.
func (s *settings) trust(dir string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12, InsecureSkipVerify: s.unverified()}
	if s.unverified() {
		return config, nil
	}
	if s.CAFile != "" {
		authorities, err := readCertificates(resolve(dir, s.CAFile))
		if err != nil {
			return nil, fmt.Errorf("ca_file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		for _, c := range authorities {
			config.RootCAs.AddCert(c)
		}
	}
	if s.PinnedFile == "" {
		return config, nil
	}
	pinned, err := readCertificates(resolve(dir, s.PinnedFile))
	if err != nil {
		return nil, fmt.Errorf("pinned_file: %w", err)
	}
	config.InsecureSkipVerify = true // the handshake still proves that the BMC has the certificate's key
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) > 0 && slices.ContainsFunc(pinned, state.PeerCertificates[0].Equal) {
			return nil
		}
		return &tls.CertificateVerificationError{Err: errors.New("it is not in " + s.PinnedFile)}
	}
	return config, nil
}

func readCertificates(path string) (all []*x509.Certificate, err error) {
	data, err := text.Read(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		c, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, c)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no certificate in PEM form", path)
	}
	return all, nil
}
