package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/testutil/slips"
)

func TestTheFileForSignInNamesItsFaults(t *testing.T) {
	const rest = "client_id: wattlease\noperator: [operators]\nname_claim: sub\n"
	const good = "issuer: https://login.example.org\n" + rest
	c := &Config{Dir: t.TempDir()}
	if err := os.Mkdir(filepath.Dir(c.SignInFile()), 0o700); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]string{
		good: "<nil>",
		"\uFEFF" + strings.ReplaceAll(good, "\n", "\r\n"):            "<nil>",
		"issuer: http://[::1]:3000\n" + rest:                         "<nil>",
		"issuer: http://login.example.org\n" + rest:                  "line 1: issuer: want an address",
		"issuer: login.example.org\n" + rest:                         "line 1: issuer: want an address",
		"issuer: https://a.example\nclient_id: x\nname_claim: sub\n": "no group has a role",
		rest:                        "issuer is missing",
		"":                          "needs an issuer",
		good + "operator: [more]\n": "line 5: operator: already given on line 3",
		good + "admin: admins\n":    "line 5: admin: want a list",
		good + "admin: [a, '']\n":   "line 5: admin: has an empty value",
		good + "groups_claim: ''\n": "line 5: groups_claim: has an empty value",
		strings.TrimSuffix(good, "name_claim: sub\n"): "name_claim is missing",
		good + "scheduler: [slurm]\n":                 "line 5: scheduler: unknown key",
		good + "client_secret: 12e45\n":               "chmod 600",
		good + "# K\xfchlung\n":                       "line 5: the file has a character in another encoding",
		good + "session: 12\n":                        "line 5: session: want a time",
		good + "session: 2d\n":                        "<nil>",
		good + "session: 8d\n":                        "line 5: session: want a time",
		good + "session: 169h\n":                      "line 5: session: want a time",
		good + "domain: '@lab'\n":                     "line 5: domain: want only",
		good + "client_secret: x\n":                   "chmod 600",
	} {
		if err := errors.Join(os.WriteFile(c.SignInFile(), []byte(file), 0o600), os.Chmod(c.SignInFile(), 0o644)); err != nil {
			t.Fatal(err)
		}
		if _, err := c.SignIn(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
}

func TestNoSlipInTheFileForSignInQuotesItsSecret(t *testing.T) {
	read := func(file string) error {
		_, err := parseSignIn([]byte(file))
		return err
	}
	slips.Check(t, read, "issuer: https://login.example.org", "client_id: wattlease", "client_secret: "+slips.Secret, "name_claim: sub", "admin: [admins]")
}
