package meterd

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/meter"
	"wattlease/internal/operator/meter/source"
	"wattlease/internal/testutil/slips"
)

func write(t *testing.T, dir, name, content string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const building = `meters:
  - name: building
    includes_nodes: true
    other_most: 4MW
    other_rise: 400 kW
    late: 3s
    error: 0.5%
    modbus: {address: 127.0.0.1, register: 0100, type: float32, scale: 1kW}
`

func TestAFileIsReadWithItsDefaults(t *testing.T) {
	for _, content := range []string{building, "\ufeff" + strings.ReplaceAll(building, "\n", "\r\n")} {
		file, err := Load(write(t, t.TempDir(), FileName, content))
		if err != nil {
			t.Fatal(err)
		}
		want := meter.Terms{Name: "building", IncludesNodes: true, Sample: time.Second, Late: 3 * time.Second, LateError: 500 * time.Millisecond, Error: 0.005, OtherMost: 4e6, OtherRise: 400e3, NodeError: 0.005}
		want.Source = source.Fingerprint(file.Meters[0].Sources)
		m := file.Meters[0].Sources[0].(*source.Modbus)
		if file.Meters[0].Terms != want || m.String() != "modbus 127.0.0.1:502, register 100" || m.Scale != 1000 || m.Unit != 1 {
			t.Errorf("got %+v and %+v", file.Meters[0].Terms, m)
		}
	}
}

func TestMistakesAreRefusedWithTheirLine(t *testing.T) {
	const modbus = "modbus: {address: 127.0.0.1, register: 0100, type: float32, scale: 1kW}"
	dir := t.TempDir()
	write(t, dir, "secret", "s3cret\n")
	if err := os.Chmod(write(t, dir, "open", "s3cret\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	second := strings.TrimPrefix(building, "meters:\n")
	for _, c := range [][3]string{
		{"4MW", "4000000", "line 4: .*other_most.*no unit"},
		{"4MW", "4,5MW", "line 4: .*comma"},
		{"400 kW", "5MW", "line 5: .*above other_most"},
		{"    late: 3s\n", "", "late: is missing"},
		{"late: 3s", "late: 3", "line 6: .*with its unit"},
		{"late: 3s", "late:", "line 6: .*no value"},
		{"late: 3s", "late: 3s\n    late: 4s", "line 7: .*already"},
		{"late:", "lates:", `line 6: .*no key "lates"`},
		{"0.5%", "0.2", "line 7: .*like 1.5%"},
		{"    includes_nodes: true\n", "", "includes_nodes: is missing"},
		{"scale: 1kW", "scale: 1000", "line 8: .*scale"},
		{"scale: 1kW", "scale: 0W", "line 8: .*scale"},
		{"scale: 1kW", "scale: 1kVA", "line 8: .*scale"},
		{"0100", "403060", "line 8: .*from 0 to 65535"},
		{"float32", "float", "line 8: .*one of float32"},
		{modbus, "steady: false", "modbus, snmp or prometheus: is missing"},
		{modbus, "snmp: {address: 127.0.0.1, oid: .1.3.6.1, scale: 1W, community: s3cret}", "kept out of this file"},
		{modbus, "snmp: {address: 127.0.0.1, oid: .1.3.6.1, scale: 1W, community_file: open}", "chmod 600"},
		{modbus, "snmp: {address: 127.0.0.1, oid: .1.3.6.1, scale: 1W, community_file: s3cret}", "no such file"},
		{modbus, "snmp: {address: 127.0.0.1, oid: PowerNet-MIB::x, scale: 1W, community_file: secret}", "in numbers"},
		{modbus, "snmp: {address: 127.0.0.1, oid: .1.3.6.1, scale: 1W}", "either that"},
		{modbus, "prometheus: {url: 'http://me:s3cret@127.0.0.1', query: x, scale: 1W}", "no password"},
		{modbus, "snmp: {address: 127.0.0.1, community: s3cret", "not valid YAML"},
		{building, building + second, "line 9: .*another meter has that name"},
		{building, building + strings.Replace(second, "building", "other", 1), "line 10: .*another meter includes them"},
		{building, building + "---\n" + building, "second document"},
		{building, "", "empty"},
		{building, "circuits: [{name: r}]", "circuit r: includes_nodes: is missing"},
		{building, "circuits: [{name: r, feeds: {alone: 9kW, lost_under: 180V}}]", "lost_under: must be a number"},
		{building, "circuits: [{name: r, feeds: {alone: 9kW, lost_under: 180, a: {" + modbus + "}}}]", "a feed has none"},
		{building, "circuits: [{name: r, feeds: {alone: 9kW, lost_under: 180}}]", "feeds: a: is missing"},
		{building, "circuits: [{name: r, feeds: {alone: 9kW, lost_under: 180, a: &a {modbus: {address: m, register: 1, type: int16}}, b: *a}}]", "b: has the same source"},
		{building, "circuits:\n" + second + second, "line 9: .*another circuit has that name"},
		{building, building + "circuits_load: building\ncircuits:\n" + second, "a meter is named building too"},
		{building, "meters: []", "at least one"},
		{building, "meters: [a]", "must be a mapping"},
	} {
		_, err := Load(write(t, dir, FileName, strings.Replace(building, c[0], c[1], 1)))
		if !regexp.MustCompile(c[2]).MatchString(fmt.Sprint(err)) || strings.Contains(fmt.Sprint(err), "s3cret") {
			t.Errorf("%q: %v; want %s", c[1], err, c[2])
		}
	}
}

func TestTheManualsFilesAreValid(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/meters.md")
	if err != nil {
		t.Fatal(err)
	}
	dir, files := t.TempDir(), regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllSubmatch(page, -1)
	for _, secret := range regexp.MustCompile(`_file: ([\w.-]+)`).FindAllSubmatch(page, -1) {
		write(t, dir, string(secret[1]), "s3cret")
	}
	for _, file := range files {
		if _, err := Load(write(t, dir, FileName, string(file[1]))); err != nil {
			t.Error(err)
		}
	}
	if len(files) == 0 {
		t.Error("the manual has no file")
	}
}

func TestASecretGoesOnlyToTheServerThatTheFileNames(t *testing.T) {
	seen := make(chan string, 10)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { seen <- r.Header.Get("Authorization") }))
	defer elsewhere.Close()
	named := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- r.Header.Get("Authorization")
		http.Redirect(w, r, elsewhere.URL, http.StatusFound)
	}))
	defer named.Close()
	dir := t.TempDir()
	write(t, dir, "token", "s3cret\n")
	e := sourcesIn(t, dir, fmt.Sprintf("prometheus: {url: %q, query: x, scale: 1W, token_file: token}", named.URL)).Meters[0].Sources
	defer e.Close()
	if _, err := e.Read(t.Context()); err == nil {
		t.Error("an empty answer was taken for a reading")
	}
	if first, second := <-seen, <-seen; first != "Bearer s3cret" || second != "" {
		t.Errorf("the server got %q, and the one that it led to got %q", first, second)
	}
}

func TestNoSlipInTheFileOfMetersQuotesASecretThatWasPutThere(t *testing.T) {
	dir := t.TempDir()
	read := func(file string) error {
		_, err := Load(write(t, dir, FileName, file))
		return err
	}
	const top = "meters:\n  - name: a\n    includes_nodes: false\n    other_most: 4MW\n    other_rise: 1MW"
	for _, key := range []string{"community", "community_file"} {
		slips.Check(t, read, top, "    snmp:", "      address: x", "      "+key+": "+slips.Secret, "      oid: .1.3", "      scale: 1W")
	}
	for _, line := range []string{"token: " + slips.Secret, "token_file: " + slips.Secret, "url: http://u:" + slips.Secret + "@x"} {
		slips.Check(t, read, top, "    prometheus:", "      "+line, "      query: w", "      scale: 1W")
		slips.Check(t, read, top, "    prometheus:", "      "+line, "      url: https://x", "      query: w", "      scale: 1W")
	}
}

func TestAnAuthorityThatWindowsHasSavedIsRead(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	p := parser{dir: t.TempDir()}
	write(t, p.dir, "ca.pem", "\ufeff"+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	if _, err := p.authority("ca.pem"); err != nil {
		t.Error(err)
	}
}
