package root

import (
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestAJobsSumHasEachEnclavesNewestPartUntilThatFallsSilent(t *testing.T) {
	east, west := &enclave{}, &enclave{}
	l, now := &leader{enclaves: []*enclave{east, west}}, clock.Time(1e9)
	tell := func(e *enclave, nodes uint32, want wire.Fraction) wire.JobPart {
		l.replaceParts(now, &e.tenure.jobParts, wire.JobPartList{{Job: 7, Nodes: nodes, Want: want, Top: want}})
		return l.jobSums.byJob[7].asPart(7)
	}
	tell(east, 30, 9000)
	tell(west, 10, 5000)
	if got := tell(east, 30, 1000); got.Nodes != 40 || got.Want != 2000 {
		t.Errorf("with a newer part the job is %+v", got)
	}
	now = now.Add(wire.JobPartGap)
	if got := tell(east, 30, 1000); got.Top != 5000 {
		t.Errorf("after a recount it is %+v", got)
	}
	now = now.Add(wire.JobPartLife)
	if got := tell(east, 30, 1000); got.Nodes != 30 || got.Want != 1000 {
		t.Errorf("with one enclave silent it is %+v", got)
	}
}

func TestHallsAgreeOnAJobOnlyIfItsNameAndStartDo(t *testing.T) {
	job := state.Job{Name: "4711", At: 1_800_000_010_000, Tag: 3}
	elsewhere, namesake := job, job
	elsewhere.Tag, elsewhere.At = 90, job.At+800
	namesake.At += sameStart.Milliseconds()
	if siteName(&job) != siteName(&elsewhere) || siteName(&job) == siteName(&namesake) {
		t.Errorf("the three are %d, %d and %d", siteName(&job), siteName(&elsewhere), siteName(&namesake))
	}
}
