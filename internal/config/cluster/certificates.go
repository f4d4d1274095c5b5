package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"wattlease/internal/base/text"
)

// ServerName is the name to verify a root under. Every root's certificate has it,
// so a root can move to a new address.
const ServerName = "root.wattlease"

// certificateYears is long because a cluster whose certificates ran out would fall
// to its floors.
const certificateYears = 50

// CA reads the certificate that roots are verified against.
func (c *Config) CA() (*x509.CertPool, error) {
	data, err := text.Read(c.CAFile())
	if err != nil {
		return nil, fmt.Errorf("%w; copy it from where `wattlease init` ran", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate; copy it again", c.CAFile())
	}
	return pool, nil
}

// RootCertificate reads the certificate with which roots serve and call each other.
// The CA has signed no other, so whoever presents it is a root.
func (c *Config) RootCertificate() (tls.Certificate, error) {
	path := filepath.Join(c.Dir, rootsDir, tlsName)
	data, err := readSecret(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		err = fmt.Errorf("%s: %w; copy it again", path, err)
	}
	return certificate, err
}

// issue makes a CA and the roots' certificate with its key, both as PEM. The CA's
// key is thrown away, so there is none to steal.
func issue(roots []string) (caPEM, rootPEM []byte, err error) {
	// Valid from a month ago, for machines whose wall clocks are wrong.
	from, until := time.Now().AddDate(0, -1, 0), time.Now().AddDate(certificateYears, 0, 0)
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "wattlease CA"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: ServerName}, NotBefore: from, NotAfter: until,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{ServerName, "localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, address := range roots { // for curl and browsers, which verify the name that they dial
		host, _, _ := net.SplitHostPort(address) // checked before
		if ip := net.ParseIP(host); ip != nil {
			root.IPAddresses = append(root.IPAddresses, ip)
		} else {
			root.DNSNames = append(root.DNSNames, host)
		}
	}
	caKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	rootKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	caDER, err := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	if err != nil {
		return nil, nil, err
	}
	if ca, err = x509.ParseCertificate(caDER); err != nil { // now with the key id that strict verifiers want
		return nil, nil, err
	}
	rootDER, err := x509.CreateCertificate(rand.Reader, root, ca, rootKey.Public(), caKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(rootKey)
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	return encode("CERTIFICATE", caDER), append(encode("CERTIFICATE", rootDER), encode("PRIVATE KEY", keyDER)...), err
}
