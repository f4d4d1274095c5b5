package main

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/consensus/store"
	"wattlease/internal/root/state"
)

// The fixtures are of one cluster, which version 0.1.0 ran from cluster-0.1.0.txtar with
// agents on n[01-70]. It was told:
//
//	node add n[65-72]
//	cap set 190kW --reason "new transformer"
//	floor set n[01-04] 1.5kW --reason cooling
//	token create ana --role viewer
//	job start climate n[05-20] --priority high
//	node remove n[71-72]
//	cap set 1kW
//	cap set 160kW --reason "the utility asked"
//
// That version wrote root-0.1.0.db.gz and format-1.backup. Each later backup was taken
// after an upgrade of the same cluster.

// firstReleasesSite has the cluster directory that version 0.1.0 wrote.
func firstReleasesSite(t *testing.T) *site {
	s := newSite(t, "n1", "2kW")
	s.dir = t.TempDir()
	moved := strings.NewReplacer("127.0.0.11:7400", s.addrs[0], "127.0.0.12:7400", s.addrs[1], "127.0.0.13:7400", s.addrs[2])
	for _, f := range must(txtar.ParseFile("testdata/cluster-0.1.0.txtar")).Files {
		path := filepath.Join(s.dir, f.Name)
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, []byte(moved.Replace(string(f.Data))), 0o600))
	}
	return s
}

func (s *site) expectTheFixturesState() {
	s.run(0, words("cap"), "160kW")
	s.run(0, words("feed"), `feed +160kW`)
	s.run(0, words("floor", "list"), `1\.5kW +4 +n\[01-04\]`, `1\.2kW +66 +n\[05-70\]`)
	s.run(0, words("token", "list"), `ana +viewer`, `admin +admin`)
	s.run(0, words("history"), `n\[65-72\]`, "190kW.*new transformer", "cooling", `n\[71-72\]`, "1kW.*does not fit", "160kW.*the utility asked")
	jobs := ask[api.Jobs](s, "job", "list").Jobs
	if len(jobs) != 1 || fmt.Sprint(jobs[0].ID, " ", jobs[0].Priority, " ", jobs[0].Members) != "climate high n[05-20]" {
		s.t.Errorf("the jobs are %+v", jobs)
	}
}

func TestTheFirstReleasesDataOpenWhole(t *testing.T) {
	t.Parallel()
	s := firstReleasesSite(t)
	packed := must(os.Open("testdata/root-0.1.0.db.gz"))
	defer packed.Close()
	data := must(io.ReadAll(must(gzip.NewReader(packed))))
	for i := range s.addrs {
		must(0, os.MkdirAll(s.disk(i), 0o700))
		must(0, os.WriteFile(filepath.Join(s.disk(i), store.FileName), data, 0o600))
		s.startRoot(i)
	}
	s.leader()
	s.expectTheFixturesState()
}

func TestBackupsOfEveryFormatOpenWhole(t *testing.T) {
	t.Parallel()
	for format := 1; format <= state.Format; format++ {
		s := firstReleasesSite(t)
		for i := range s.addrs {
			s.startRestore(i, fmt.Sprintf("testdata/format-%d.backup", format), "--cap", "160kW")
		}
		s.expectTheFixturesState()
	}
}
