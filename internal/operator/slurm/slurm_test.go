package slurm

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// The hook and the reconciliation meet a real slurmctld in the tests of packaging/.

func TestListingTakesPrioritiesFromPartitions(t *testing.T) {
	got, err := parseListing("1|urgent|n[1-2]\n2|batch|n2\n3|spare|n2\n4|batch|\n", Priorities{"urgent": power.High, "spare": power.Low})
	want := []api.JobNotice{
		{ID: "1", Nodes: "n[1-2]", Priority: "high"}, {ID: "2", Nodes: "n2", Priority: "normal"}, {ID: "3", Nodes: "n2", Priority: "low"},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := parseListing("CLUSTER: other\n1|batch|n1\n", nil); err == nil {
		t.Error("a listing with a line of another form was taken")
	}
}

func TestLongNameIsCutBetweenCharacters(t *testing.T) {
	if got, want := shorten("\xff"+strings.Repeat("é", 200)), "\ufffd"+strings.Repeat("é", 126); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPrioritiesFile(t *testing.T) {
	for content, want := range map[string]Priorities{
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
		if got, err := LoadPriorities(dir); !reflect.DeepEqual(got, want) || (err != nil) != (want == nil) {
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
	got := Priorities{"urgent": power.High, "urgent*": power.High, "bacth": power.Low}.Check(t.Context())
	if len(got) != 2 || !strings.Contains(got[0], `"bacth"`) || !strings.Contains(got[1], `"urgent*"`) {
		t.Errorf("got %q", got)
	}
}
