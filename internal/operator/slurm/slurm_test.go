package slurm

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// The hook and the reconciliation meet a real slurmctld in the tests of packaging/.

func TestListingTakesPrioritiesFromQOSThenPartition(t *testing.T) {
	priorities := Priorities{classes{"urgent": power.High}, classes{"spare": power.Low, "plain": power.Normal}}
	listing := "1#1#N/A#1#RUNNING#9#N/A#urgent#n[1-2]#ana#(null)#(null)#x\n9|urgent|n1\n####\n" +
		"12#11#1#11_1#RUNNING#9#N/A#urgent#n2#bo#physics#spare#####\n" +
		"3#3#N/A#3#RUNNING#9#N/A#urgent#n2#bo#physics#plain#y####\n" +
		"4#4#N/A#4#RUNNING#9#N/A#batch##bo#physics#plain#z####\n"
	got, err := parseListing(listing, "#", priorities, nil, time.Now(), time.Now())
	want := []api.JobNotice{
		{ID: "1", Name: "x\n9|urgent|n1\n", Nodes: "n[1-2]", Priority: "high", JobOwner: api.JobOwner{User: "ana", Partition: "urgent"}},
		{ID: "11_1", Nodes: "n2", Priority: "low", JobOwner: api.JobOwner{User: "bo", Account: "physics", QOS: "spare", Partition: "urgent"}},
		{ID: "3", Name: "y", Nodes: "n2", Priority: "normal", JobOwner: api.JobOwner{User: "bo", Account: "physics", QOS: "plain", Partition: "urgent"}},
	}
	if err != nil || !reflect.DeepEqual(got.Jobs, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, other := range []string{"CLUSTER: other\n" + listing, listing + "5#5#", "1 batch n1\n"} {
		if _, err := parseListing(other, "#", priorities, nil, time.Now(), time.Now()); err == nil {
			t.Errorf("%q was taken", other)
		}
	}
}

func TestOnlyAStateThatIsKnownToBeOverEndsAJob(t *testing.T) {
	var listing strings.Builder
	for _, line := range []string{"1#1#N/A#1#STOPPED#9#N/A", "51#51#N/A#50+1#SOMETHING_NEW#9#N/A", "3#3#N/A#3#COMPLETED#9#979",
		"4#4#N/A#4#SUSPENDED#9#N/A", "5#5#N/A#5#SUSPENDED#0#N/A", "6#6#N/A#6#REQUEUED#9#N/A", "7#7#N/A#7#CANCELLED#0#N/A"} {
		listing.WriteString(line + "##n1########\n")
	}
	got, err := parseListing(listing.String(), "#", Priorities{}, nil, time.Unix(1000, 0), time.Unix(1000, 0))
	notice := func(id string) api.JobNotice { return api.JobNotice{ID: id, Nodes: "n1", Priority: "normal"} }
	want := api.ReconcileJobs{Jobs: []api.JobNotice{notice("1"), notice("50+1")}, Suspended: []api.JobNotice{notice("4")}, Ended: []api.EndedJob{{ID: "3", AgoMS: 20_000}}}
	want.Held = []api.JobNotice{notice("5"), notice("7")}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAJobThatWaitsOnlyForAnEpilogIsListedAsRunning(t *testing.T) {
	listing := "1#1#N/A#1#SUSPENDED#9#N/A##n[1-2]########\n2#2#N/A#2#SUSPENDED#9#N/A##n[3-4]########\n3#3#N/A#3#SUSPENDED#9#N/A##n5########\n" +
		"4#4#N/A#4#COMPLETING#9#995##n[2-3]########\n5#5#N/A#5#RUNNING#9#N/A##n4########\n6#6#N/A#6#COMPLETING#9#5##n5########\n"
	got, err := parseListing(listing, "#", Priorities{}, nil, time.Unix(1000, 0), time.Unix(1000, 0))
	if err != nil || len(got.Jobs) != 2 || got.Jobs[1].ID != "1" || len(got.Suspended) != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOnlyJobsThatWereEverSuspendedAreListedWithTheirRunTimes(t *testing.T) {
	var listing strings.Builder
	for i, j := range []struct{ state, start, end, used string }{
		{"RUNNING", "99000", "N/A", "16:41"}, // squeue has printed it a second after it was asked
		{"RUNNING", "1000", "N/A", "1-02:03:04"},
		{"SUSPENDED", "100000", "N/A", "0:00"},
		{"COMPLETED", "90000", "99000", "1:00:00"},
		{"COMPLETED", "90000", "93600", "1:00:00"},
		{"COMPLETING", "99999", "NONE", "0:00"}, // it is being requeued
		{"PENDING", "99000", "N/A", "0:00"},
		{"RUNNING", "99000", "N/A", "INVALID"},
	} {
		fmt.Fprintf(&listing, "%d##N/A##%s#9#%s##n1#####%s#%s##\n", i, j.state, j.end, j.start, j.used)
	}
	got, err := parseListing(listing.String(), "#", Priorities{}, nil, time.Unix(100_000, 0), time.Unix(100_002, 0))
	want := []api.RunTime{{ID: "1", MS: 93_784_000, AgeMS: 99_002_000}, {ID: "2", MS: 1, AgeMS: 2000}, {ID: "3", MS: 3_600_000, AgeMS: 10_002_000}}
	if err != nil || !reflect.DeepEqual(got.Ran, want) {
		t.Errorf("got %+v, %v", got.Ran, err)
	}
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

func TestAUserFromWhomSlurmHidesJobsReconcilesNothing(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	for config, hides := range map[string]bool{
		"PrivateData  = jobs,usage\nSlurmUser  = root(0)":     true,
		"PrivateData  = jobs\nSlurmUser  = slurm(64030)":      false,
		"PrivateData  = none\nSlurmUser  = root(0)\nX = jobs": false,
	} {
		if err := os.WriteFile(filepath.Join(dir, "scontrol"), []byte("#!/bin/sh\necho '"+config+"'\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := checkPrivacy(t.Context(), 64030); (err != nil) != hides {
			t.Errorf("%q: %v", config, err)
		}
	}
}

func TestAGangsTurnIsSlurmsTimeSliceOrElseTheShortest(t *testing.T) {
	for config, want := range map[string]time.Duration{
		"PreemptMode  = GANG,SUSPEND\nSchedulerTimeSlice  = 30 sec\n": 30 * time.Second,
		"PreemptMode  = OFF\nSchedulerTimeSlice  = 30 sec\n":          0,
		"PreemptMode  = GANG\n":                                       shortestTurn,
	} {
		if got := turnIn(config); got != want {
			t.Errorf("%q gives %v", config, got)
		}
	}
	t.Setenv("PATH", t.TempDir())
	if got := askTurn(t.Context()); got != shortestTurn {
		t.Errorf("with no scontrol it is %v", got)
	}
}

func TestLongNameIsCutBetweenCharacters(t *testing.T) {
	if got, want := shorten("\xff"+strings.Repeat("é", 200), maxName), "\ufffd"+strings.Repeat("é", 126); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPrioritiesFile(t *testing.T) {
	for content, want := range map[string]classes{
		"\ufeffurgent: high\r\n\r\n7: low # a comment\r\n": {"urgent": power.High, "7": power.Low},
		"urgent,debug: high\n":                             {"urgent": power.High, "debug": power.High},
		"a, b: high\nb: low\n":                             nil,
		"# nothing yet\n":                                  {},
		"urgent: highest\n":                                nil,
		"urgent=high\n":                                    nil,
		"urgent: high\nurgent: low\n":                      nil,
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "partitions.yaml"), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := LoadPriorities(dir); !reflect.DeepEqual(got.partitions, want) || (err != nil) != (want == nil) {
			t.Errorf("%q: got %v, %v", content, got, err)
		}
	}
}

func TestNamesThatSlurmDoesNotKnowGetAWarning(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "sinfo"), []byte("#!/bin/sh\necho urgent; echo batch\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir)
	got := Priorities{partitions: classes{"urgent": power.High, "urgent*": power.High, "bacth": power.Low}}.Check(t.Context())
	if len(got) != 2 || !strings.Contains(got[0], `"bacth"`) || !strings.Contains(got[1], `"urgent*"`) {
		t.Errorf("got %q", got)
	}
}

func TestAMisspeltFileOfPrioritiesIsNamed(t *testing.T) {
	for _, name := range []string{"partitions.yml", "QOS.yaml"} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, name), []byte("urgent: high\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadPriorities(dir); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAUserWhomSlurmCannotLookUpIsNoOtherUser(t *testing.T) {
	anas := &api.Job{JobOwner: api.JobOwner{User: "ana"}}
	known := map[string]*api.Job{"1": anas, "2": anas, "3": anas}
	var listing strings.Builder
	for i, user := range []string{"nobody", "1007", "bo", "nobody", "20250117"} {
		fmt.Fprintf(&listing, "%d##N/A##RUNNING#9#N/A##n1#%s#######\n", i+1, user)
	}
	list, err := parseListing(listing.String(), "#", Priorities{}, nil, time.Now(), time.Now())
	omitKnown(&list, known)
	var users []string
	for _, j := range list.Jobs {
		users = append(users, j.User)
	}
	if want := []string{"", "", "bo", "", "20250117"}; err != nil || !reflect.DeepEqual(users, want) {
		t.Errorf("got %q, %v", users, err)
	}
}

func TestTasksThatNeverStartedAreNotListedAsEnded(t *testing.T) {
	listing := "7#7#" + strings.Repeat("103,", 60) + "999#7_[103]#CANCELLED#0#979##########\n"
	if got, err := parseListing(listing, "#", Priorities{}, nil, time.Unix(1000, 0), time.Unix(1000, 0)); err != nil || len(got.Ended) > 0 {
		t.Errorf("got %+v, %v", got.Ended, err)
	}
}
