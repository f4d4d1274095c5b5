package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"wattlease/internal/base/durable"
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
// The CA has signed no other for callers or for ServerName, so whoever presents it is a root.
func (c *Config) RootCertificate() (tls.Certificate, error) {
	return readCertificate(filepath.Join(c.Dir, rootsDir, tlsName))
}

func readCertificate(path string) (tls.Certificate, error) {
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

// caKeyName is the file with the CA's key. Only `root add` needs it, so it is copied to no machine.
const caKeyName = "ca.key"

// issue makes a CA and the roots' certificate, as PEM. The last two each hold a certificate and its key.
func issue(roots []string) (caPEM, caKeyPEM, rootPEM []byte, err error) {
	ca, caKeyPEM, err := newCA("wattlease CA")
	if err != nil {
		return nil, nil, nil, err
	}
	root := serverTemplate(ServerName, roots)
	root.DNSNames, root.ExtKeyUsage = append([]string{ServerName}, root.DNSNames...), append(root.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	_, rootPEM, err = sign(root, &ca)
	return encodePEM("CERTIFICATE", ca.Leaf.Raw), caKeyPEM, rootPEM, err
}

func newCA(name string) (tls.Certificate, []byte, error) {
	return sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: validFrom, NotAfter: validUntil,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
}

// serverTemplate names the addresses for curl and browsers, which verify the name that they dial.
func serverTemplate(name string, addresses []string) *x509.Certificate {
	server := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: validFrom, NotAfter: validUntil,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // checked before
		if ip := net.ParseIP(host); ip != nil {
			server.IPAddresses = append(server.IPAddresses, ip)
		} else {
			server.DNSNames = append(server.DNSNames, host)
		}
	}
	return server
}

// sign makes a key and its certificate, and returns both as PEM too. Without a CA, the certificate signs itself.
func sign(template *x509.Certificate, ca *tls.Certificate) (made tls.Certificate, both []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return made, nil, err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.Leaf, key.Public(), ca.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err = errors.Join(err, keyErr); err != nil {
		return made, nil, err
	}
	both = append(encodePEM("CERTIFICATE", der), encodePEM("PRIVATE KEY", keyDER)...)
	made, err = tls.X509KeyPair(both, both)
	return made, both, err
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func (c *Config) hostCertificateFile(id int) string {
	return filepath.Join(c.Dir, rootsDir, fmt.Sprintf("host-%d.pem", id))
}

// ErrOtherCA is for a certificate that is left over, as from before all keys were changed.
var ErrOtherCA = errors.New("no CA in ca.pem has signed it")

// HostCertificate reads the one that a root which was added shows to curl and browsers. It returns nil if there is none.
func (c *Config) HostCertificate(id int) (*tls.Certificate, error) {
	if !mayExist(c.hostCertificateFile(id)) {
		return nil, nil //nolint:nilnil // most roots have none
	}
	certificate, err := readCertificate(c.hostCertificateFile(id))
	trusted, caErr := c.CA()
	if err = errors.Join(err, caErr); err != nil {
		return nil, err
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: trusted, CurrentTime: CertificateTime()}); err != nil {
		return nil, fmt.Errorf("%s: %w", c.hostCertificateFile(id), ErrOtherCA)
	}
	return &certificate, nil
}

// IssueHostCertificate writes that certificate. It cannot pass for a root among wattlease's own programs.
// A directory that lacks the CA's key gets a second CA, which is added to the first.
func (c *Config) IssueHostCertificate(id int, address string) (hasNewCA bool, err error) {
	keyFile := filepath.Join(c.Dir, caKeyName)
	if hasNewCA = !mayExist(keyFile); hasNewCA {
		if err := c.addCA(keyFile); err != nil {
			return false, err
		}
	}
	ca, err := readCertificate(keyFile)
	if err != nil {
		return hasNewCA, err
	}
	_, both, err := sign(serverTemplate(fmt.Sprint("wattlease root ", id), []string{address}), &ca)
	if err != nil {
		return hasNewCA, err
	}
	return hasNewCA, writeNote(c.hostCertificateFile(id), string(both))
}

func (c *Config) addCA(keyFile string) error {
	trusted, err := text.Read(c.CAFile())
	ca, both, caErr := newCA("wattlease CA " + rand.Text()[:8]) // some verifiers try only the first CA of a name
	if err = errors.Join(err, caErr); err != nil {
		return err
	}
	trusted = slices.Concat(trusted, []byte("\n"), encodePEM("CERTIFICATE", ca.Leaf.Raw))
	if err := durable.WriteFile(c.CAFile(), trusted, 0o644); err != nil {
		return err
	}
	return writeNote(keyFile, string(both))
}
