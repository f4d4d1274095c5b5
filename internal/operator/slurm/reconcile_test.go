package slurm

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

var testPriorities = Priorities{scheduler.Classes{"urgent": {Priority: power.High}}, scheduler.Classes{"spare": {Priority: power.Low}, "plain": {Priority: power.Normal}}}

// listAt returns the list for the jobs that squeue prints at that second; see standInQueue.
func listAt(t *testing.T, second int64, known map[string]*api.Job, jobs ...string) api.ReconcileJobs {
	t.Helper()
	standInQueue(t, jobs...)
	queue, err := readQueue(t.Context(), known)
	if err != nil {
		t.Fatal(err)
	}
	return listOf(queue, testPriorities, known, time.Unix(second, 0), time.Unix(second, 0))
}

func expect[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestListingTakesPrioritiesFromQOSThenPartition(t *testing.T) {
	got := listAt(t, 1000, nil,
		"A=1 P=urgent N=n[1-2] u=ana a=(null) q=(null) j=x\n9|urgent|n1\n",
		"A=12 F=11 K=1 P=urgent u=bo a=physics q=spare",
		"A=3 P=urgent q=plain j=y",
		"A=4 N=")
	expect(t, got.Jobs, []api.JobNotice{
		{ID: "1", Name: "x\n9|urgent|n1\n", Nodes: "n[1-2]", Priority: "high", JobOwner: api.JobOwner{User: "ana", Partition: "urgent"}},
		{ID: "11_1", Nodes: "n1", Priority: "low", JobOwner: api.JobOwner{User: "bo", Account: "physics", QOS: "spare", Partition: "urgent"}},
		{ID: "3", Name: "y", Nodes: "n1", Priority: "normal", JobOwner: api.JobOwner{QOS: "plain", Partition: "urgent"}},
	})
}

func TestOutputThatWasNotAskedForIsRefused(t *testing.T) {
	for _, script := range []string{"echo CLUSTER: other", "echo 1 batch n1", "echo 7", `s=${SQUEUE_FORMAT##*%V}; printf "5${s}5$s"`, "exit 1"} {
		standIns(t, map[string]string{"squeue": script})
		if _, err := readQueue(t.Context(), nil); err == nil {
			t.Errorf("the output of %q was taken", script)
		}
	}
}

func TestOnlyAStateThatIsKnownToBeOverEndsAJob(t *testing.T) {
	got := listAt(t, 1000, nil, "A=1 T=STOPPED", "A=51 i=50+1 T=SOMETHING_NEW", "A=3 T=COMPLETED e=979", "A=4 T=SUSPENDED", "A=5 T=SUSPENDED Q=0", "A=6 T=REQUEUED")
	notices := func(ids ...string) (list []api.JobNotice) {
		for _, id := range ids {
			list = append(list, api.JobNotice{ID: id, Nodes: "n1", Priority: "normal"})
		}
		return list
	}
	expect(t, got, api.ReconcileJobs{Jobs: notices("1", "50+1"), Suspended: notices("4"), Held: notices("5"), Ended: []api.EndedJob{{ID: "3", AgoMS: 20_500}}})
}

func TestAJobThatWaitsOnlyForAnEpilogIsListedAsRunning(t *testing.T) {
	got := listAt(t, 1000, nil, "A=1 T=SUSPENDED N=n[1-2]", "A=2 T=SUSPENDED N=n[3-4]", "A=3 T=SUSPENDED N=n5",
		"A=4 T=COMPLETING e=995 N=n[2-3]", "A=5 N=n4", "A=6 T=COMPLETING e=5 N=n5")
	if len(got.Jobs) != 2 || got.Jobs[1].ID != "1" || len(got.Suspended) != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyJobsThatWereEverSuspendedAreListedWithTheirRunTimes(t *testing.T) {
	got := listAt(t, 100_000, nil,
		"A=0 S=99000 M=16:41", // squeue has printed it a second after it was asked
		"A=1 S=1000 M=1-02:03:04",
		"A=2 T=SUSPENDED S=99999 M=0:00",
		"A=3 T=COMPLETED S=90000 e=99000 M=1:00:00",
		"A=4 T=COMPLETED S=90000 e=93600 M=1:00:00",
		"A=5 T=COMPLETING S=99999 e=NONE M=0:00",            // it is being requeued
		"A=6 T=COMPLETING S=9000000000 e=9000003600 M=0:00", // so is this one, which has a time limit
		"A=7 T=PENDING S=99000 M=0:00",
		"A=8 S=99000 M=INVALID")
	expect(t, got.Ran, []api.RunTime{{ID: "1", MS: 93_784_000, AgeMS: 98_999_500}, {ID: "2", MS: 1, AgeMS: 500}, {ID: "3", MS: 3_600_000, AgeMS: 9_999_500}})
}

func TestAListDatesTheRequeueOfAJobThatTheRootsHaveRunning(t *testing.T) {
	running := &api.Job{Started: time.Unix(900, 0)}
	got := listAt(t, 1000, map[string]*api.Job{"0": running, "1": running, "2": running, "3": running, "4": running, "7": running},
		"A=0 T=PENDING S=1090 V=970",
		"A=1 T=SOMETHING_NEW N= V=980",
		"A=2 T=CANCELLED N= S=995 e=995 V=960", // it was cancelled while it waited
		"A=3 T=PENDING V=890",                  // it was requeued before its start notice came
		"A=4 T=PENDING V=N/A",
		"A=5 T=PENDING V=970", // it has not run
		"A=6 T=CANCELLED N= e=995 V=970",
		"A=7 T=COMPLETING S=1090 e=N/A V=890") // Slurm has yet to date its requeue
	expect(t, got.Ended, []api.EndedJob{{ID: "0", AgoMS: 29_500}, {ID: "1", AgoMS: 19_500}, {ID: "2", AgoMS: 39_500}, {ID: "3", AgoMS: 109_500}})
}

func TestAListDatesTheStartsOfJobsThatTheRootsLack(t *testing.T) {
	got := listAt(t, 1000, map[string]*api.Job{"1": {Started: time.Unix(970, 0)}},
		"A=0 S=970 M=0:30",
		"A=1 S=970 M=0:30",
		"A=2 S=970 M=0:10", // it was suspended
		"A=3 S=N/A M=N/A")
	expect(t, got.Started, []api.StartedJob{{ID: "0", AgoMS: 29_500}})
}

func TestAListDatesTheStartOfEveryJobThatTheRootsLack(t *testing.T) {
	queue := slices.Repeat([]queuedJob{{phase: running, start: time.Unix(970, 0), used: 30 * time.Second}}, 50_000)
	now := time.Unix(1000, 0)
	expect(t, len(listOf(queue, testPriorities, nil, now, now).Started), len(queue))
}

func TestAListDatesOnlySoManyEndsThatTheRootsHaveHad(t *testing.T) {
	var list api.ReconcileJobs
	for i := range 20_000 {
		list.Ended = append(list.Ended, api.EndedJob{ID: fmt.Sprint(i), AgoMS: int64(i)})
	}
	omitKnown(&list, map[string]*api.Job{"19999": {}})
	if len(list.Ended) != maxNoticedEnds+1 || list.Ended[maxNoticedEnds].ID != "19999" {
		t.Errorf("%d are left", len(list.Ended))
	}
}

func TestAUserWhomSlurmCannotLookUpIsNoOtherUser(t *testing.T) {
	anas := &api.Job{JobOwner: api.JobOwner{User: "ana"}}
	known := map[string]*api.Job{"1": anas, "2": anas, "3": anas}
	list := listAt(t, 1000, nil, "A=1 u=nobody", "A=2 u=1007", "A=3 u=bo", "A=4 u=nobody", "A=5 u=20250117")
	omitKnown(&list, known)
	var users []string
	for _, j := range list.Jobs {
		users = append(users, j.User)
	}
	expect(t, users, []string{"", "", "bo", "", "20250117"})
}

// Like scontrol with a backup controller that hangs, sed here keeps its output in a buffer and does not exit.
func TestPrivacyIsCheckedWithoutWaitingForScontrolToExit(t *testing.T) {
	for config, hides := range map[string]bool{
		"PrivateData  = jobs,usage\nSlurmUser  = root(0)":     true,
		"PrivateData  = jobs\nSlurmUser  = slurm(64030)":      false,
		"PrivateData  = none\nX = jobs\nSlurmUser  = root(0)": false,
	} {
		standIns(t, map[string]string{"scontrol": "{ echo '" + config + "'; sleep 60; } | sed ''"})
		if err := checkPrivacy(t.Context(), 64030); (err != nil) != hides {
			t.Errorf("%q: %v", config, err)
		}
	}
}

func TestAnArrayIsUnfoldedOnlyForATaskThatTheRootsHaveRunning(t *testing.T) {
	standIns(t, map[string]string{"squeue": `s=${SQUEUE_FORMAT##*%V}; case "$*" in *--array*) task=1; [ "$UNFOLD" ] || exit 1;; *) task=1-5;; esac
printf "%s$s" 7 7 $task 7 PENDING 9 N/A batch "" ana physics normal x N/A 0:00 970`})
	if _, err := readQueue(t.Context(), map[string]*api.Job{"8_1": {}}); err != nil {
		t.Error(err)
	}
	t.Setenv("UNFOLD", "yes")
	if queue, err := readQueue(t.Context(), map[string]*api.Job{"7_1": {}}); len(queue) != 1 || queue[0].submitted.Unix() != 970 {
		t.Errorf("the queue is %+v: %v", queue, err)
	}
}

func TestScontrolDatesASuspensionUnlessItGivesSeveralDates(t *testing.T) {
	standIns(t, map[string]string{"scontrol": `[ $3 = 4 ] && echo "   SuspendTime=1 forged"; echo "   SuspendTime=950 SecsPreSuspend=5"`})
	expect(t, readSwitch(t.Context(), "3"), time.Unix(950, 0))
	expect(t, readSwitch(t.Context(), "4"), time.Time{})
}

func TestAListNamesTheHeldJobsThatMayJustHaveBeenRequeued(t *testing.T) {
	now := time.Now().Unix()
	got := listAt(t, now, nil, fmt.Sprint("A=1 T=PENDING Q=0 V=", now-10), fmt.Sprint("A=2 T=PENDING V=", now-10), fmt.Sprint("A=3 T=PENDING Q=0 V=", now-1000),
		fmt.Sprint("A=4 F=4 K=1,5-9 T=PENDING Q=0 V=", now-10))
	expect(t, got.Ended, []api.EndedJob{{ID: "1", AgoMS: 9500, Held: true}})
}
