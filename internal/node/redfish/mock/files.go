package mock

import (
	"cmp"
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
	"os"
	"path/filepath"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
)

// File returns the path of the file of BMCs.
func (h *Hall) File() string { return h.path("redfish.yaml") }

func (h *Hall) path(name string) string { return filepath.Join(h.config.Dir, name) }

// identity makes a certificate and a password. Those of an earlier hall in the directory are kept, since agents may still use them.
func (h *Hall) identity() (tls.Certificate, error) {
	if err := os.MkdirAll(h.config.Dir, 0o755); err != nil {
		return tls.Certificate{}, err
	}
	certFile, keyFile, passwordFile := h.path("bmc-ca.pem"), h.path("mock.key"), h.path("bmc.password")
	if certificate, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
		password, err := os.ReadFile(passwordFile)
		h.config.Password = cmp.Or(h.config.Password, strings.TrimSpace(string(password)))
		return certificate, err
	}
	if entries, _ := os.ReadDir(h.config.Dir); len(entries) > 0 {
		return tls.Certificate{}, fmt.Errorf("%s has other files, which the mock's might overwrite; name a new directory", h.config.Dir)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "wattlease mock BMC"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(10, 0, 0),
	}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	keyBytes, keyErr := x509.MarshalPKCS8PrivateKey(key)
	h.config.Password = cmp.Or(h.config.Password, rand.Text())
	return tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: key}, errors.Join(certErr, keyErr,
		os.WriteFile(passwordFile, []byte(h.config.Password+"\n"), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), 0o600),
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o644))
}

func (h *Hall) writeFile() error {
	c := &h.config
	address := strings.Join(h.addresses, ",")
	if c.Port != 0 {
		address = fmt.Sprintf("127.0.0.1:[%d-%d]", c.Port, c.Port+len(h.bmcs)-1)
	}
	nodes := hostlist.Compress(c.Nodes)
	if ordered, _ := hostlist.Expand(nodes); strings.Join(ordered, ",") != strings.Join(c.Nodes, ",") {
		nodes = strings.Join(c.Nodes, ",")
	}
	text := fmt.Sprintf("nodes: %q\naddress: %q\nuser: %s\npassword_file: bmc.password\nca_file: bmc-ca.pem\nlate: %v\nstate: state\n",
		nodes, address, User, max(c.Late, time.Second))
	if c.PerBMC > 1 {
		ids := make([]string, c.PerBMC)
		for i := range ids {
			ids[i] = systemID(i)
		}
		text += "systems: [" + strings.Join(ids, ", ") + "]\n"
	}
	switch c.Style {
	case GPUs:
		text += fmt.Sprintf("rest: %v\n", Rest)
	case Power:
		text += fmt.Sprintf("min: %v\n", c.Min)
	case Controls, Metrics:
	}
	return os.WriteFile(h.File(), []byte(text), 0o644)
}
