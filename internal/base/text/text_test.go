package text

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, saved := range []string{"né", "\ufeffné", "\xff\xfen\x00\xe9\x00", "\xfe\xff\x00n\x00\xe9"} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(path); string(got) != "né" || err != nil {
			t.Errorf("%q reads as %q, %v", saved, got, err)
		}
	}
}

func TestPrintable(t *testing.T) {
	if got, want := Printable("né <b>\x1b[2J\n\u202e\xff"), `né <b>\x1b[2J\n\u202e`+"\ufffd"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestANameStaysTextInASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{
		"climate": "climate", "Ågren": "Ågren", "(total)": "'(total)", "marketing": "marketing", `a,"b"`: `"a,""b"""`, "a;=1": `"a;'=1"`, "a;b": `"a;b"`,
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@x": "'@x", "\u00a0=1": "'\u00a0=1", "007": "'007", "(5)": "'(5)", "TRUE": "'TRUE", "march1": "'march1",
	} {
		if got := Cell(name); got != want {
			t.Errorf("%q: got %s, want %s", name, got, want)
		}
	}
	if got := Cell("a\n=1"); strings.Contains(got, "\n") {
		t.Errorf("a name began a row: %q", got)
	}
}
