package redfish

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"wattlease/internal/testutil/slips"
)

func TestTheFileNamesEachNodesBMCOrSaysWhatIsWrong(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "pw"), []byte("secret\r\n"), 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "open"), []byte("secret\n"), 0o600))
	must(0, os.Chmod(filepath.Join(dir, "open"), 0o644))
	for text, want := range map[string]string{
		`nodes: n[08-09]|address: "{node}-bmc"`:                                                          "n08 https://n08-bmc; n09 https://n09-bmc",
		`nodes: r1n07|address: "https://BMC{number}:443/redfish/v1/"`:                                    "r1n07 https://bmc07",
		`nodes: n[1-4]|address: 10.0.0.[8-9]:8443|systems: [A, B]`:                                       "n2 https://10.0.0.8:8443B; n3 https://10.0.0.9:8443A",
		`nodes: [a, b]|address: ["[fd00::1]:8", x]|enforce: b`:                                           "a https://[fd00::1]:8; b https://x enforced",
		`address: "{node}x"|groups:|- nodes: a|- {nodes: b, address: y}`:                                 "a https://ax; b https://y",
		`nodes: a|address: http://a|verify: false`:                                                       "a http://a",
		`nodes: a|address: http://a`:                                                                     "in the clear",
		`verify: false|groups:|- {nodes: a, address: x, verify: true}|- {nodes: b, address: "http://b"}`: "b http://b",
		`nodes: n[1-2]|address: x`:                                                                       "names 1 BMC, and the nodes need 2",
		`nodes: n[1-3]|address: x|systems: [A, B]`:                                                       "do not divide",
		`nodes: n[1-2]|address: [x, X]`:                                                                  "the same limit",
		`nodes: n[1-2]|address: x|systems: [A, B]|limits: /redfish/v1/One`:                               "the same limit",
		`nodes: [a, a]|address: [x, y]`:                                                                  "named twice",
		`nodes: a|address: "{name}"`:                                                                     "only {node} and {number}",
		`nodes: a|address: "u:secret@x"`:                                                                 "must not hold an account",
		`nodes: a|address: x|password: secret`:                                                           "line 5: a password is kept out",
		`nodes: a|address: x|password: *secret`:                                                          "must be in quotes",
		`address: x|groups:|- {nodes: a, password_file: secret}`:                                         "password_file of a: no such file",
		`nodes: a|address: x|adders: y`:                                                                  `no key "adders"`,
		`nodes: a|address: x|late: 30`:                                                                   "with its unit",
		`nodes: a|address: x|ca_file:`:                                                                   "ca_file has no value",
		`nodes: a|address: x|ca_file: pw`:                                                                "no certificate",
		`nodes: a|address: x|enforce: b`:                                                                 "enforce: the file of BMCs has no address for b",
		`groups:|- {nodes: a, address: x, password_file: open}`:                                          "chmod 600",
	} {
		f, err := parse([]byte("user: u\npassword_file: pw\n"+strings.ReplaceAll(text, "|", "\n")), dir)
		got := fmt.Sprint(err)
		for i := 0; err == nil && i < len(f.Targets); i++ {
			n := f.Targets[i]
			got += "; " + n.Name + " " + n.Access.URL + n.System + map[bool]string{true: " enforced"}[n.Enforce]
		}
		if !strings.Contains(got, want) || strings.Contains(strings.ReplaceAll(got, "is a secret", ""), "secret") {
			t.Errorf("%s\n\tgot %s\n\twant %s", text, got, want)
		}
	}
}

func TestOnlyATrustedBMCGetsThePassword(t *testing.T) {
	b := newBench(t)
	original, dir := string(must(os.ReadFile(b.hall.File()))), filepath.Dir(b.hall.File())
	t.Run("stranger", func(t *testing.T) {
		stranger := filepath.Join(filepath.Dir(newBench(t).hall.File()), "bmc-ca.pem")
		for trust, trusted := range map[string]bool{
			"": false, "ca_file: " + stranger: false, "pinned_file: " + stranger: false, "pinned_file: bmc-ca.pem": true, "verify: false": true,
		} {
			b.file = must(parse([]byte(strings.Replace(original, "ca_file: bmc-ca.pem", trust, 1)), dir))
			before := b.truth(0).Logins
			if refusal := b.check("").Refusal; strings.Contains(refusal, "not trusted") == trusted || (b.truth(0).Logins > before) != trusted {
				t.Errorf("with %q: %q", trust, refusal)
			}
		}
	})
}

func TestNoSlipInTheFileOfBMCsQuotesAPasswordThatWasPutThere(t *testing.T) {
	dir := t.TempDir()
	read := func(file string) error {
		_, err := parse([]byte(file), dir)
		return err
	}
	for _, key := range []string{"password", "password_file"} {
		slips.Check(t, read, "user: u", key+": "+slips.Secret, "nodes: a", "address: x")
		slips.Check(t, read, "user: u", "groups:", "  - nodes: a", "    "+key+": "+slips.Secret, "    address: x")
	}
}
