package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"wattlease/internal/config/cluster"
)

func TestOnlyAttendedCommandsWithNoTokenOfTheirOwnUseTheSession(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("WATTLEASE_TOKEN", "")
	create := func() (*cluster.Config, string) {
		config, admin, err := cluster.Create(cluster.Config{Dir: t.TempDir(), Roots: []string{"a:1", "b:1", "c:1"}, Nodes: "n1", Cap: 2000, Min: 1200, Max: 3100, EnclaveSize: 64})
		if err != nil {
			t.Fatal(err)
		}
		return config, admin
	}
	config, admin := create()
	other, othersAdmin := create()
	path, err := config.SessionFile()
	if err := errors.Join(err, os.Mkdir(filepath.Dir(path), 0o700), cluster.WriteSession(path, "session")); err != nil {
		t.Fatal(err)
	}
	for flags, want := range map[Connection]string{
		{Cluster: config.Dir}:                                     "session",
		{Cluster: config.Dir, Unattended: true}:                   admin,
		{Cluster: config.Dir, TokenFile: config.AdminTokenFile()}: admin,
		{Cluster: other.Dir}:                                      othersAdmin,
	} {
		if got, err := flags.Config(); got.Token != want {
			t.Errorf("%+v: got %q and %v, want %q", flags, got.Token, err, want)
		}
	}
}
