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

// New certificates are valid at any time, for curl and browsers too: a cluster whose
// certificates ran out would fall to its floors. Apple's limit of 825 days is only
// for those that begin after July 2019.
var (
	validFrom  = time.Unix(0, 0)
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC) // RFC 5280's "no end"
)

// CertificateTime is the tls.Config.Time of whoever verifies a root. The CA has
// signed one certificate for good, so dates protect nothing, and a wall clock that
// a power cut has reset must not keep the roots apart. The date also lies within the
// 50 years for which the first release issued certificates.
func CertificateTime() time.Time { return time.Date(2060, time.January, 1, 0, 0, 0, 0, time.UTC) }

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
	ca := &x509.Certificate{
		Subject: pkix.Name{CommonName: "wattlease CA"}, NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: ServerName}, NotBefore: validFrom, NotAfter: validUntil,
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
