package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

var writeFixture = flag.Bool("write-fixture", false, "keep what this version writes in testdata, under its format")

// forEachFixture runs a test on each kept cluster, side by side. It passes the prefix of that one's files.
func forEachFixture(t *testing.T, test func(s *site, fixture string)) {
	t.Parallel()
	directories := must(filepath.Glob("testdata/format-*/cluster.txtar"))
	if len(directories) <= int(state.Released-state.Format2) {
		t.Fatalf("only %v are kept, and the format is %d", directories, state.Newest)
	}
	for _, directory := range directories {
		fixture := filepath.Dir(directory) + "/"
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			test(fixtureSite(t, directory), fixture)
		})
	}
}

// afterTheFixture sets a root's clock, as what limits and loads show depends on it.
var afterTheFixture = clockErrorFlag + time.Until(time.Date(2040, time.January, 1, 0, 0, 0, 0, time.UTC)).String()

// TestWriteFixture says what the cluster of each fixture was told.
func TestWriteFixture(t *testing.T) {
	if !*writeFixture {
		t.Skip("it needs -write-fixture")
	}
	s := newSite(t, "n[001-192]", "400kW", "--feed", "500kW", "--enclave-size", "64", "--device", "inband",
		"--type", "name=cpu nodes=n[177-192] min=300W max=900W device=bmc")
	file := filepath.Join(s.dir, "cluster.yaml")
	must(0, os.WriteFile(file, fmt.Appendf(must(os.ReadFile(file)), "circuits:\n  - {name: row, nodes: 'n[001-128]', limit: 300kW}\n"), 0o600))
	r := &runningSite{site: s, roots: s.createRoots()}
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.startAgents("n[001-188]", t.TempDir())
	r.few = s.startAgents("n[189-192]", t.TempDir(), "--max", "800W")
	tell, token := s.runAll, s.createToken

	tell("floor set n[001-004] 1.5kW --reason cooling", "circuit add rack n[001-032] 80kW")
	r.restore(r.backUp(), "--cap", "400kW") // so the log begins with a snapshot
	s.awaitStatus("the recovery is over", func(status api.Status) bool { return status.Answering == 192 && !status.Recovering })
	tell("token confirm", "limit confirm", "circuit confirm", "feed set 500kW", "circuit set rack 70kW", "enclave merge e001 e002", "node set n[161-176] --max 3kW")

	ana, meter := token("ana", "operator", "--expires", "2090-01-01T00:00Z"), token("meter", "meter")
	tell("cap set 380kW --reason heat "+ana, "load set pumps 5kW --ttl 13s --fallback 8kW "+meter, "load set pumps 6kW "+meter)
	s.run(1, words("cap", "set", "1kW", ana))
	s.run(6, words("cap", "set", "390kW", meter))

	const owner = " --user ana --account climate --qos long --partition batch"
	tell("job start ended n[001-064] --name ocean" + owner)
	eventually(t, "the job has been throttled", func() bool { return len(ask[api.JobReport](s, "job", "show", "ended").ThrottledBy) > 0 })
	tell("job end ended", "job start running n[001-100] --name storm"+owner, "job start guest n[099-104] --priority low", "job priority running high")

	tell("limit add night 300kW --daily 22:00-06:00 --from 2090-01-01T12:00+01:00 --zone Europe/Berlin --ramp 10kW/min --reason tariff",
		"limit add repairs 370kW", "ramp set 2MW/min", "node revoke-key n002")
	key := regexp.MustCompile(`(?m)^[0-9a-f]{64}-\d+$`).FindString(s.run(0, words("node", "rotate-key", "n001")))
	must(0, os.WriteFile(must(cluster.Load(s.dir)).NodeKeyFile("n001"), []byte(key+"\n"), 0o600))
	tell("node add spare[1-2] --to e003 --min 500W --max 1kW --device bmc --no-wait", "node off spare1", "node remove n188", "floor set spare2 600W --no-wait")

	tell("usage") // which has the leader write its records
	s.keepFixture(fmt.Sprintf("testdata/format-%d/", state.Newest), r.roots, "ana.token", "managers/lease.key", "nodes/n001.key", "nodes/n003.key")
}

func (s *site) runAll(commands ...string) {
	for _, command := range commands {
		s.run(0, strings.Fields(command))
	}
}

// createToken keeps the token in the cluster directory, and returns the flag that uses it.
func (s *site) createToken(name, role string, flags ...string) (flag string) {
	created := ask[struct{ Token string }](s, append(words("token", "create", name, "--role", role), flags...)...)
	must(0, os.WriteFile(filepath.Join(s.dir, name+".token"), []byte(created.Token+"\n"), 0o600))
	return "--token-file=" + filepath.Join(s.dir, name+".token")
}

// keepFixture takes a backup, stops the roots, and keeps their data and some more files of the cluster directory.
func (s *site) keepFixture(fixture string, roots []*program, more ...string) {
	must(0, os.MkdirAll(fixture, 0o750))
	s.run(0, words("backup", fixture+"backup"))
	leader := s.leader()
	for _, root := range roots {
		root.signal(syscall.SIGTERM)
		root.finish(0)
	}
	keep := func(from, to string) { must(0, os.WriteFile(fixture+to, zip(must(os.ReadFile(from))), 0o600)) }
	keep(filepath.Join(s.disk(leader), joblog.FileName), "jobs.db.gz")
	for i := range roots {
		keep(filepath.Join(s.disk(i), store.FileName), fmt.Sprintf("root-%d.db.gz", i+1))
	}
	s.saveDirectory(fixture+"cluster.txtar", append(words("cluster.yaml", "ca.pem", "admin.token", "roots/lease.key", "roots/tls.pem"), more...)...)
}

func (s *site) openFixtureData(fixture string) {
	disks := must(filepath.Glob(fixture + "root*.db.gz")) // format 2 names no root, so one file serves all
	for i := range s.addrs {
		s.unpack(i, disks[i%len(disks)], store.FileName)
		s.unpack(i, fixture+"jobs.db.gz", joblog.FileName)
		s.startRoot(i, afterTheFixture)
	}
}

func (s *site) openFixtureBackup(fixture, limit string) {
	for i := range s.addrs {
		s.startRestore(i, fixture+"backup", "--cap", limit, afterTheFixture)
	}
	s.confirm("token")
}

func (s *site) saveDirectory(path string, names ...string) {
	archive := txtar.Archive{Comment: []byte("A cluster directory, less most nodes' keys. Its keys guard nothing.\n")}
	for _, name := range names {
		content := string(must(os.ReadFile(filepath.Join(s.dir, name))))
		for i, addr := range s.addrs {
			content = strings.ReplaceAll(content, addr, fixtureRoots[i])
		}
		archive.Files = append(archive.Files, txtar.File{Name: name, Data: []byte(content)})
	}
	must(0, os.WriteFile(path, txtar.Format(&archive), 0o600))
}

func (s *site) expectFixture() {
	s.awaitWarning("load_silent", "")
	s.run(0, words("cap"), `cap +380kW`, "limit repairs less other loads of 8kW")
	s.run(0, words("floor", "list"), `1\.5kW +4 +n\[001-004\]`, `600W +1 +spare2`)
	s.run(0, words("enclave", "list"), `e001 .* n\[001-128\]`)
	s.run(0, words("circuit", "list"), `(?m)^row +300kW .* n\[001-128\]\n  rack +70kW .* n\[001-032\]`)
	s.run(0, words("limit", "list"), `repairs +370kW +in effect`, `night +300kW +coming +10kW/min +admin .*daily 22:00-06:00 Europe/Berlin, with no end +tariff`)
	s.run(0, words("load", "list"), `pumps +8kW +meter silent +6kW +13?s +8kW`)
	s.run(0, words("ramp"), "2MW/min")
	s.run(0, words("node", "list"), `n003 .* 1.2kW-3.1kW inband`, `n161 .* 1.2kW-3kW inband`, `n177 .* 300W-900W bmc`, `n188 +- +removed`,
		`n192 .*its agent reports 300W-800W`, `spare1 +\S+ +off .* 500W-1kW bmc`)
	s.run(0, words("job", "list"), `running +high \(pinned\) +100 .* storm`, `guest +low +6 .* n\[099-104\]`)
	s.run(0, words("job", "show", "running"), `user +ana`, `account +climate`, `(?i)qos +long`, `partition +batch`)
	s.run(0, words("job", "show", "ended"), "ocean", `account +climate`, `draw +mean \d`, "throttled")
	s.run(0, words("usage", "--since", "2020-01-01", "--until", "2039-12-30"), `climate +1 .*Wh`) // the running jobs are billed at the end of that month
	s.run(0, words("token", "list"), `ana +operator .* 20(89|90)-`, `meter +meter`)
	s.run(0, words("token", "whoami", "--token-file", filepath.Join(s.dir, "ana.token")), "ana")
	s.run(0, words("history", "--limit", "100"), "cooling", "recover from lost data", `ana +saved +set the cap to 380kW, because "heat" \(was 400kW\)`,
		`ana +refused +set the cap to 1kW`, `meter +refused +set the cap to 390kW`, "was elected")
	s.awaitWarning("key_revoked", "n002")
	s.awaitWarning("key_unused", "n001")

	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.startAgents("n001,n003", s.t.TempDir())
	s.awaitStatus("the nodes answer under the replaced key and the first", func(status api.Status) bool { return status.Answering == 2 })
}

func TestDataOfEachFormatOpenWhole(t *testing.T) {
	forEachFixture(t, func(s *site, fixture string) {
		s.openFixtureData(fixture)
		s.run(0, words("status"), `feed +500kW`, `pending .* set the floor of spare2`, `version .* 191 nodes`)
		s.awaitWarning("disks_in_doubt", "") // as no manager or agent has a cache
		s.run(0, words("confirm", "--yes", "--no-wait"))
		s.expectFixture()
	})
}

func TestABackupOfEachFormatOpensWhole(t *testing.T) {
	forEachFixture(t, func(s *site, fixture string) {
		s.openFixtureBackup(fixture, "380kW")
		s.expectFixture()
	})
}

func TestAClusterDirectoryOfEachFormatCreatesItsCluster(t *testing.T) {
	forEachFixture(t, func(s *site, _ string) {
		s.createWithoutCap(afterTheFixture)
		s.run(0, words("status"), `none named yet`, `The file said 400kW`)
		s.run(0, words("cap", "set", "400kW", "--no-wait"))
		s.run(0, words("status"), `cap +400kW`, `feed +500kW`, "192 in 3 enclaves")
		s.run(0, words("circuit", "list"), `row +300kW`)
		s.run(0, words("node", "list"), `n001 .* 1.2kW-3.1kW inband`, `n177 .* 300W-900W bmc`)
	})
}
