package cli

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"wattlease/internal/config/cluster"
)

func TestOnlyAttendedCommandsWithNoTokenOfTheirOwnUseTheSession(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv("WATTLEASE_TOKEN", "")
	create := func(roots ...string) (*cluster.Config, string) {
		config, admin, err := cluster.Create(cluster.Config{Dir: t.TempDir(), Roots: roots, Nodes: "n1", Cap: 2000, Min: 1200, Max: 3100, EnclaveSize: 64})
		if err != nil {
			t.Fatal(err)
		}
		return config, admin
	}
	config, admin := create("a:1", "b:1", "c:1")
	other, othersAdmin := create("d:1", "e:1", "f:1")
	rekeyed, _ := create("a:1", "b:1", "c:1")
	writeSession(t, config)
	for flags, want := range map[Connection]string{
		{Cluster: config.Dir}:                                     "session",
		{Cluster: config.Dir, Unattended: true}:                   admin,
		{Cluster: config.Dir, TokenFile: config.AdminTokenFile()}: admin,
		{Cluster: other.Dir}:                                      othersAdmin,
		{Cluster: rekeyed.Dir}:                                    "",
	} {
		if got, err := flags.Config(); got.Token != want {
			t.Errorf("%+v: got %q and %v, want %q", flags, got.Token, err, want)
		}
	}
	loop := filepath.Join(t.TempDir(), "loop") // which even root cannot read
	t.Setenv("XDG_CONFIG_HOME", loop)
	if err := os.Symlink(loop, loop); err != nil {
		t.Fatal(err)
	}
	if got, err := (&Connection{Cluster: config.Dir}).Config(); err == nil || classify(err).Code != exitDenied {
		t.Errorf("with a home that cannot be read: got %q and %v", got.Token, err)
	}
}

func TestALogoutThatNoRootAnswersKeepsTheSessionAndClaimsNothing(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	var roots []string
	for range 3 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = silent.Close() })
		roots = append(roots, silent.Addr().String())
	}
	config, _, err := cluster.Create(cluster.Config{Dir: t.TempDir(), Roots: roots, Nodes: "n1", Cap: 2000, Min: 1200, Max: 3100, EnclaveSize: 64})
	if err != nil {
		t.Fatal(err)
	}
	path := writeSession(t, config)
	cmd := logoutCmd{common: common{Connection: Connection{Cluster: config.Dir, Timeout: 100 * time.Millisecond}}}
	if failure := classify(cmd.Run(t.Context())); failure.Code != exitUnknown || strings.Contains(failure.Message, "nothing was changed") || existingSession(config) != path {
		t.Errorf("got %+v, and the session's file is %q", failure, existingSession(config))
	}
	if cmd.Forget = true; cmd.Run(t.Context()) != nil || existingSession(config) != "" {
		t.Error("--forget left the file")
	}
}

func existingSession(config *cluster.Config) string {
	path, _, _ := config.FindSession()
	return path
}

func writeSession(t *testing.T, config *cluster.Config) string {
	path, err := config.SessionFile()
	if err := errors.Join(err, os.Mkdir(filepath.Dir(path), 0o700), config.WriteSession(path, "session")); err != nil {
		t.Fatal(err)
	}
	return path
}
