package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestATicketsFileIsItsOwnersAlone(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "ticket"))
	if err != nil || file.Chmod(0o644) != nil {
		t.Fatal(err)
	}
	defer func(usual *os.File) { os.Stdout = usual }(os.Stdout)
	os.Stdout = file
	cmd := hallTicketCmd{Name: "east"}
	cmd.Cluster = t.TempDir()
	_ = cmd.Run(t.Context()) // there is no site to ask
	if info, err := file.Stat(); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others can read it: %v", err)
	}
}
