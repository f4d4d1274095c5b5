package cluster

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestALearnedListLastsUntilTheFilesRootsAreEdited(t *testing.T) {
	t.Setenv("CACHE_DIRECTORY", t.TempDir())
	c, _ := create(t)
	d, list := c.Directory(), wire.RootList{RootsVersion: wire.RootsVersion{Epoch: 5}, Addresses: [wire.MaxRoots]string{"", c.Roots[1], c.Roots[2], "new:1"}}
	earlier := list
	earlier.Index, list.Index = 8, 9
	if !d.Learn(list, true) || d.Learn(earlier, true) || d.Save() != nil {
		t.Fatal("the latest list is not the one that is kept")
	}
	if got := c.Directory().Addresses(); !slices.Equal(got[:wire.MaxRoots], list.Addresses[:]) {
		t.Errorf("the next process has %q", got)
	}
	if c.Roots[0] = "elsewhere:1"; !slices.Equal(c.Directory().Addresses(), c.Roots) {
		t.Error("an edit of the file is overruled")
	}
}

func TestAnAddressIsFoundInAnySpelling(t *testing.T) {
	list := []string{"", "127.0.0.1:7400", "Root-a:7400", "[::1]:07400"}
	for address, want := range map[string]bool{
		"127.0.0.1:07400": true, "[::ffff:127.0.0.1]:7400": true, "[::FFFF:7f00:1]:7400": true, "rOOT-A:7400": true, "[0:0::0001]:7400": true,
		"127.0.0.1:740": false, "127.0.0.2:7400": false, "root-b:7400": false, "[::1]:7401": false,
	} {
		if got := HasAddress(list, address); got != want {
			t.Errorf("%s is found: %v", address, got)
		}
	}
	if c := (Config{Roots: []string{"a", "b", "A:07400"}}); c.checkRoots() == nil {
		t.Error("a file may list a root twice")
	}
}

func TestRootsAreRewrittenHoweverTheyAreLaidOut(t *testing.T) {
	roots := []string{"", "b:1", "[::1]:7", "d:1"}
	for _, layout := range []string{"roots: [a, b, c] # three\n", "roots:\n- a\n- b\n- c\n", "roots:\r\n  - a\r\n  # the spare\r\n  - b\r\n  - c\r\n", "roots: [\n  a, b, c\n]\n"} {
		c, _ := create(t)
		rest := rootsEntry.ReplaceAllString(string(must(os.ReadFile(c.File()))), "")
		must(0, os.WriteFile(c.File(), []byte(layout+"# ours\n"+rest), 0o600))
		if err := c.SetRoots(roots); err != nil || !slices.Equal(must(c.Reload()).Roots, roots) || !strings.HasSuffix(string(must(os.ReadFile(c.File()))), "# ours\n"+rest) {
			t.Errorf("%q: %v", layout, err)
		}
	}
}

func TestAnAddedRootsCertificateNamesItsHostAndPassesForNoRoot(t *testing.T) {
	c, _ := create(t)
	for _, lacksKey := range []bool{false, true, false} {
		if lacksKey {
			must(0, os.Remove(filepath.Join(c.Dir, caKeyName)))
		}
		if must(c.IssueHostCertificate(4, "r4:7400")) != lacksKey {
			t.Errorf("a second CA is wanted: %v", lacksKey)
		}
		verifies := func(leaf *x509.Certificate, name string, use x509.ExtKeyUsage) bool {
			_, err := leaf.Verify(x509.VerifyOptions{Roots: must(c.CA()), DNSName: name, KeyUsages: []x509.ExtKeyUsage{use}})
			return err == nil
		}
		own, shared := must(c.HostCertificate(4)).Leaf, must(c.RootCertificate()).Leaf
		if !verifies(own, "r4", x509.ExtKeyUsageServerAuth) || !verifies(shared, ServerName, x509.ExtKeyUsageClientAuth) {
			t.Error("a certificate is refused")
		}
		if verifies(own, ServerName, x509.ExtKeyUsageServerAuth) || verifies(own, "", x509.ExtKeyUsageClientAuth) {
			t.Error("it passes for a root")
		}
	}
}

func TestAnAddedRootsCertificateEndsWithItsCA(t *testing.T) {
	old, _ := create(t)
	c, _ := create(t)
	must(old.IssueHostCertificate(4, "r4:7400"))
	must(0, os.Rename(old.hostCertificateFile(4), c.hostCertificateFile(4)))
	if certificate, err := c.HostCertificate(4); certificate != nil || !errors.Is(err, ErrOtherCA) {
		t.Errorf("it is still used: %v", err)
	}
}

func TestCreateTakesTheRootsOfAGrownCluster(t *testing.T) {
	c, _ := create(t)
	c.Dir, c.Roots = t.TempDir(), []string{"r1", "r2", "r3", "r4"}
	if _, _, err := Create(*c); err != nil {
		t.Error(err)
	}
}
