package slurm

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/poll"
)

// The hook and the reconciliation meet a real slurmctld in the tests of packaging/.

func TestListingTakesPrioritiesFromQOSThenPartition(t *testing.T) {
	priorities := Priorities{classes{"urgent": power.High}, classes{"spare": power.Low, "plain": power.Normal}}
	listing := "1#1#N/A#urgent#n[1-2]#ana#(null)#(null)#x\n9|urgent|n1\n#96 1\n" +
		"12#11#1#urgent#n2#bo#physics#spare##N/A 11_1\n" +
		"3#3#N/A#urgent#n2#bo#physics#plain#y#2 3+0\n" +
		"4#4#N/A#batch##bo#physics#plain#z#1 4\n"
	got, err := parseListing(listing, "#", priorities)
	want := []api.JobNotice{
		{ID: "1", Name: "x\n9|urgent|n1\n", Nodes: "n[1-2]", Priority: "high", Cores: 96, JobOwner: api.JobOwner{User: "ana", Partition: "urgent"}},
		{ID: "11_1", Number: 12, Nodes: "n2", Priority: "low", JobOwner: api.JobOwner{User: "bo", Account: "physics", QOS: "spare", Partition: "urgent"}},
		{ID: "3+0", Name: "y", Nodes: "n2", Priority: "normal", Cores: 2, JobOwner: api.JobOwner{User: "bo", Account: "physics", QOS: "plain", Partition: "urgent"}},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, other := range []string{"CLUSTER: other\n" + listing, listing + "5#5#", "1 batch n1\n"} {
		if _, err := parseListing(other, "#", priorities); err == nil {
			t.Errorf("%q was taken", other)
		}
	}
}

// listsOnly plays roots that know no job, and take a list.
type listsOnly struct {
	Roots
	listed []api.JobNotice
}

func (*listsOnly) Jobs(context.Context) (api.Jobs, error) { return api.Jobs{}, nil }

func (r *listsOnly) Change(_ context.Context, list api.Request) (api.Saved, error) {
	r.listed = list.(api.ReconcileJobs).Jobs
	return api.Saved{}, nil
}

func TestAWrapperNeedNotKnowTheExtraFields(t *testing.T) {
	for others, edit := range map[string]string{"left as they are": "", "left empty": "s/%.//g", "cut off": "s/%C.*//"} {
		dir := t.TempDir()
		script := "#!/bin/sh\necho \"$SQUEUE_FORMAT\" | sed 's/%A/12/; s/%F/11/; s/%K/1/; s/%N/n1/; s/%[Puaqj]//g; " + edit + "'\n"
		if err := os.WriteFile(filepath.Join(dir, "squeue"), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
		t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
		roots := &listsOnly{}
		_, err := Reconcile(t.Context(), roots, Priorities{})
		if want := []api.JobNotice{{ID: "11_1", Number: 12, Nodes: "n1", Priority: "normal"}}; err != nil || !reflect.DeepEqual(roots.listed, want) {
			t.Errorf("with the others %s: %+v, %v", others, roots.listed, err)
		}
	}
}

// startsOnly plays roots that take starts.
type startsOnly struct {
	Roots
	knowsCores bool
	started    []api.StartJob
}

func (r *startsOnly) Change(_ context.Context, request api.Request) (api.Saved, error) {
	start := request.(api.StartJob)
	if start.Cores != 0 && !r.knowsCores {
		return api.Saved{}, &api.Problem{Code: api.CodeInvalid, Message: "cores: unexpected property"}
	}
	r.started = append(r.started, start)
	return api.Saved{}, nil
}

func TestTheHookGivesCoresToRootsThatKnowOfThem(t *testing.T) {
	environment := map[string]string{"SLURM_SCRIPT_CONTEXT": "prolog_slurmctld", "SLURM_JOB_ID": "7", "SLURM_JOB_CPUS_PER_NODE": "4(x2),2"}
	for knowsCores, want := range map[bool]uint32{true: 10, false: 0} {
		roots := &startsOnly{knowsCores: knowsCores}
		err := Hook(t.Context(), roots, Priorities{}, func(name string) string { return environment[name] })
		if err != nil || len(roots.started) != 1 || roots.started[0].Cores != want {
			t.Errorf("%+v, %v", roots, err)
		}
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

func TestAWrapperThatHangsIsEndedWithItsChildren(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe")
	script := "#!/bin/sh\nsleep 3600 3>" + pipe + "\necho\n"
	if err := errors.Join(syscall.Mkfifo(pipe, 0o600), os.WriteFile(filepath.Join(dir, "squeue"), []byte(script), 0o700)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		_, err := run(ctx, nil, filepath.Join(dir, "squeue"))
		ended <- err
	}()
	child, err := os.Open(pipe) // It opens once the child runs, and closes when the child is gone.
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer child.Close()
	if err := child.SetReadDeadline(time.Now().Add(poll.Patience)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(child); err != nil {
		t.Fatalf("the wrapper's child lives on: %v", err)
	}
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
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
