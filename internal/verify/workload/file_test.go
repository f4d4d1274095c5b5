package workload

import (
	"reflect"
	"strings"
	"testing"
)

func TestAHeaderInWordsAndDatesWithSlashes(t *testing.T) {
	want, err := Read(strings.NewReader("JobID|Start|End|NNodes\n7|2024-03-01T08:00:00|2024-03-01T09:00:00|4\n"), "")
	if err != nil {
		t.Fatal(err)
	}
	got, err := Read(strings.NewReader("Job ID|Start|End|N Nodes\n7|2024/03/01 08:00:00|2024/03/01 09:00:00|4\n"), "")
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got.Log, err, want.Log)
	}
}
