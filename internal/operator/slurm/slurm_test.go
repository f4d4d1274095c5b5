package slurm

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// The hook and the reconciliation meet a real slurmctld in the tests of packaging/.

func TestLongNameIsCutBetweenCharacters(t *testing.T) {
	if got, want := scheduler.Shorten("\xff"+strings.Repeat("é", 200), scheduler.MaxName), "\ufffd"+strings.Repeat("é", 126); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPrioritiesFile(t *testing.T) {
	for content, want := range map[string]scheduler.Classes{
		"\ufeffurgent: high\r\n\r\n7: low # a comment\r\n": {"urgent": {Priority: power.High}, "7": {Priority: power.Low}},
		"urgent,debug: high\n":                             {"urgent": {Priority: power.High}, "debug": {Priority: power.High}},
		"a, b: high\nb: low\n":                             nil,
		"a: {min: 2.8kW, max: 3kW}\n":                      {"a": {JobRange: power.JobRange{Min: 2800, Max: 3000}}},
		"a: {min: 3kW, max: 2kW}\n":                        nil,
		"a: {minimum: 3kW}\n":                              nil,
		"a: {min: 2.8}\n":                                  nil,
		"a:\n":                                             nil,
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
	standIns(t, map[string]string{"sinfo": "echo urgent; echo batch"})
	got := Priorities{partitions: scheduler.Classes{"urgent": {Priority: power.High}, "urgent*": {Priority: power.High}, "bacth": {Priority: power.Low}}}.Check(t.Context())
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

func TestANamedQOSLeavesAJobInItsPartitionsLockstep(t *testing.T) {
	p := Priorities{scheduler.Classes{"mpi": {Priority: power.Low, JobRange: power.JobRange{Max: 2000, Lockstep: true}}}, scheduler.Classes{"premium": {Priority: power.High}}}
	if got := p.of(api.JobOwner{Partition: "mpi", QOS: "premium"}); got != (scheduler.Class{Priority: power.High, JobRange: power.JobRange{Lockstep: true}}) {
		t.Errorf("got %v", got)
	}
}
