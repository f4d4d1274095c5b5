package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestASessionBelongsToItsRootsAndNotToTheDirectorysPath(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	dir := filepath.Join(t.TempDir(), "etc")
	create := func(host string) *Config {
		removed := os.RemoveAll(dir)
		c, _, err := Create(Config{Dir: dir, Roots: []string{host + ":1", host + ":2", host + ":3"}, Nodes: "n1", Cap: 2000, Min: 1200, Max: 3100, EnclaveSize: 64})
		if err := errors.Join(removed, err); err != nil {
			t.Fatal(err)
		}
		return c
	}
	first := create("127.0.0.1")
	session, err := first.SessionFile()
	if err := errors.Join(err, os.Mkdir(filepath.Dir(session), 0o700), first.WriteSession(session, "session")); err != nil {
		t.Fatal(err)
	}
	if found, _, err := create("127.0.0.2").FindSession(); found != "" || err != nil {
		t.Errorf("another cluster at the same path finds %q, %v", found, err)
	}
	if found, hasOtherKeys, err := create("127.0.0.1").FindSession(); found != session || !hasOtherKeys {
		t.Errorf("the same roots with new keys find %q, %v, %v", found, hasOtherKeys, err)
	}
}
