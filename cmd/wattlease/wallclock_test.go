package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"wattlease/internal/config/cluster"
)

// Version 0.1.0 dated its certificates a month before init. Certificates that begin in
// 2055 are what those look like to a machine whose clock is years behind.
func TestAWallClockBeforeInitStopsNoRootOrCommand(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "100kW")
	config := must(cluster.Load(s.dir))
	own := must(config.RootCertificate())
	postdate(own, config.CAFile(), filepath.Join(s.dir, "roots", "tls.pem"))

	s.createRoots()
	s.leader()
	s.run(0, words("cap", "set", "90kW"))
}

// postdate replaces the certificates with one that signs itself.
func postdate(own tls.Certificate, caFile, rootFile string) {
	template := *own.Leaf
	template.NotBefore, template.IsCA, template.BasicConstraintsValid = time.Date(2055, time.January, 1, 0, 0, 0, 0, time.UTC), true, true
	template.KeyUsage |= x509.KeyUsageCertSign
	der := must(x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, own.PrivateKey))
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(own.PrivateKey))})
	must(0, os.WriteFile(caFile, certificate, 0o600))
	must(0, os.WriteFile(rootFile, append(certificate, key...), 0o600))
}
