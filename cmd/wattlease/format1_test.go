package main

import (
	"fmt"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/consensus/store"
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
// That version wrote root-0.1.0.db.gz and format-1.backup.

func (s *site) expectFormat1() {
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
	s := fixtureSite(t, "testdata/cluster-0.1.0.txtar")
	for i := range s.addrs {
		s.unpack(i, "testdata/root-0.1.0.db.gz", store.FileName)
		s.startRoot(i)
	}
	s.leader()
	s.expectFormat1()
}

func TestTheFirstReleasesBackupOpensWhole(t *testing.T) {
	t.Parallel()
	s := fixtureSite(t, "testdata/cluster-0.1.0.txtar")
	for i := range s.addrs {
		s.startRestore(i, "testdata/format-1.backup", "--cap", "160kW")
	}
	s.expectFormat1()
}
