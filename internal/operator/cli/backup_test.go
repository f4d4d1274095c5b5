package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABackupGoesWhereALinkLeadsOrNowhere(t *testing.T) {
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	t.Chdir(dir)
	if err := os.WriteFile("latest", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for link, target := range map[string]string{"nightly": filepath.Join(dir, "latest"), "unmounted": "offsite/latest", "device": os.DevNull, "folder": "."} {
		if err := os.Symlink(target, link); err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]string{"new": "new", "latest": "latest", "nightly": filepath.Join(dir, "latest"), "unmounted": "", "device": "", "folder": ""} {
		if got, err := regularFileAt(name); got != want || (err != nil) != (want == "") {
			t.Errorf("%s leads to %q, with the error %v", name, got, err)
		}
	}
}
