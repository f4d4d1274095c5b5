package cluster

import (
	"crypto/sha256"
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
)

func sample(t testing.TB) Config {
	return Config{
		Dir: filepath.Join(t.TempDir(), "cluster"), Roots: []string{"10.0.0.1", "localhost:9", "[::1]:7"},
		Nodes: "gpu[01-64],login", Cap: 150_000, Min: 1200, Max: 3100, EnclaveSize: 64, FollowJobs: true,
		Types:    []Type{{Name: "cpu", Nodes: "gpu[60-64],login", Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 300}, Device: must(datasheet.Named("bmc"))}}},
		Circuits: []Circuit{{Name: "rack", Nodes: "gpu[01-04,09]", Limit: 12_500}},
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func create(t testing.TB) (*Config, string) {
	t.Helper()
	c, token, err := Create(sample(t))
	if err != nil {
		t.Fatal(err)
	}
	return c, token
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("got %v, want an error with %q", err, part)
	}
}

func TestWhatIsCreatedLoads(t *testing.T) {
	c, token := create(t)
	clean := string(must(os.ReadFile(c.File())))
	for _, content := range []string{clean, "\ufeff\r\n" + strings.ReplaceAll(clean, "\n", "\r\n\r\n")} {
		must(0, os.WriteFile(c.File(), []byte(content), 0o600))
		if got := must(Load(c.Dir)); !reflect.DeepEqual(got, c) {
			t.Errorf("loaded %+v, want %+v", got, c)
		}
	}
	if c.AdminHash != sha256.Sum256([]byte(token)) || strings.Contains(clean, token) {
		t.Error("the cluster file must hold the token's hash and not the token")
	}
	if c.Roots[0] != "10.0.0.1:7400" || c.Roots[1] != "localhost:9" {
		t.Errorf("roots are at %v", c.Roots)
	}
}

func TestCreateNeverOverwrites(t *testing.T) {
	c, _ := create(t)
	before := must(c.RootSecret())
	_, _, err := Create(*c)
	wantError(t, err, "not empty")
	if must(c.RootSecret()) != before {
		t.Error("the secret changed")
	}
}

func TestCreateRefusesWhatCannotRun(t *testing.T) {
	for cause, spoil := range map[string]func(*Config){
		"3 to 7 roots":             func(c *Config) { c.Roots = c.Roots[:2] },
		"listed twice":             func(c *Config) { c.Roots[1] = "10.0.0.1:7400" },
		"other machines can reach": func(c *Config) { c.Roots[1] = "0.0.0.0" },
		"port from 1":              func(c *Config) { c.Roots[1] = "a:70000" },
		"named twice":              func(c *Config) { c.Nodes += ",gpu07" },
		"longer than 63":           func(c *Config) { c.Nodes = strings.Repeat("n", 64) },
		"no node":                  func(c *Config) { c.Nodes = " " },
		"above min":                func(c *Config) { c.Max = c.Min },
		"64 to 512":                func(c *Config) { c.EnclaveSize = 513 },
	} {
		c := sample(t)
		spoil(&c)
		_, _, err := Create(c)
		wantError(t, err, cause)
		if _, err := os.Stat(c.Dir); err == nil {
			t.Errorf("%s: the directory was made", cause)
		}
	}
}

func TestErrorsGiveLineAndCause(t *testing.T) {
	c, _ := create(t)
	clean := string(must(c.marshal()))
	for _, edit := range []struct{ old, now, cause string }{
		{"version: 1", "version: 2", "line 2: version: this program reads version 1"},
		{"cap: 150kW", "cap: 150", "line 11: cap:"},
		{"cap: 150kW", "cap:", "line 11: cap: has no value"},
		{"cap: 150kW", "cpa: 150kW", "line 11: cpa: unknown key"},
		{"cap: 150kW\n", "", "cap is missing"},
		{"min: 1.2kW", "cap: 1MW", "line 12: cap: already given on line 11"},
		{"enclave_size: 64", "enclave_size: 64.5", "line 14: enclave_size: want a whole number"},
		{"enclave_size: 64", "enclave_size: 8", "line 14: enclave_size: an enclave has"},
		{"min: 1.2kW", "\tmin: 1.2kW", "12"},
		{"types:", "---\ntypes:", "line 19: a second document"},
		{"limit: 12.5kW", "limit: 12.5", "limit: power \"12.5\" has no unit"},
		{clean, "", "not a cluster file"},
		{clean, "---\n", "not a cluster file"},
		{clean, "# nothing\n", "not a cluster file"},
	} {
		wantError(t, new(Config).parse([]byte(strings.Replace(clean, edit.old, edit.now, 1))), edit.cause)
	}
}

func TestKeys(t *testing.T) {
	c, _ := create(t)
	_, err := c.NodeKey("../late")
	wantError(t, err, "node-key")
	for range 2 {
		must(0, c.WriteNodeKeys([]string{"../late", "login"}))
	}
	if must(c.NodeKey("../late")).Key != must(c.ManagerSecret()).Node("../late") || filepath.Dir(c.NodeKeyFile("../late")) != filepath.Join(c.Dir, nodesDir) {
		t.Error("a node's key is not the one that managers derive, or is out of place")
	}
	must(0, filepath.Walk(c.Dir, func(path string, info fs.FileInfo, err error) error {
		if public := path == c.Dir || path == c.File() || path == c.CAFile(); !public && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
	must(0, os.Rename(c.NodeKeyFile("../late"), c.NodeKeyFile("login")))
	wantError(t, c.WriteNodeKeys([]string{"login"}), "not this cluster's key")
	must(0, os.Chmod(c.NodeKeyFile("login"), 0o644))
	_, err = c.NodeKey("login")
	wantError(t, err, "chmod 600")
}

func TestTheRootCertificateVerifies(t *testing.T) {
	c, _ := create(t)
	leaf := must(c.RootCertificate()).Leaf
	for _, name := range []string{ServerName, "10.0.0.1"} {
		for _, off := range []time.Duration{-25 * time.Hour, 25 * time.Hour} {
			for _, use := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
				options := x509.VerifyOptions{Roots: must(c.CA()), DNSName: name, CurrentTime: time.Now().Add(off), KeyUsages: []x509.ExtKeyUsage{use}}
				if _, err := leaf.Verify(options); err != nil {
					t.Errorf("as %s, with a clock %v off: %v", name, off, err)
				}
			}
		}
	}
	other, _ := create(t)
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: must(other.CA())}); err == nil {
		t.Error("another cluster trusts it")
	}
}

// These are Apple's requirements for a server's certificate, which Safari applies to private CAs too.
func TestTheRootCertificateMeetsApplesRules(t *testing.T) {
	c, _ := create(t)
	leaf := must(c.RootCertificate()).Leaf
	if leaf.SignatureAlgorithm != x509.ECDSAWithSHA256 || len(leaf.DNSNames) == 0 || !slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth) {
		t.Errorf("it is signed with %v, for the names %v and the uses %v", leaf.SignatureAlgorithm, leaf.DNSNames, leaf.ExtKeyUsage)
	}
	limited := !leaf.NotBefore.Before(time.Date(2019, time.July, 1, 0, 0, 0, 0, time.UTC))
	if limited && leaf.NotAfter.After(leaf.NotBefore.AddDate(0, 0, 825)) {
		t.Errorf("it lasts from %v to %v, which is over 825 days", leaf.NotBefore, leaf.NotAfter)
	}
}

func FuzzClusterFile(f *testing.F) {
	c, _ := create(f)
	f.Add(must(c.marshal()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Config
		if first.parse(data) != nil {
			return
		}
		if err := second.parse(must(first.marshal())); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v: %v", first, second, err)
		}
	})
}
