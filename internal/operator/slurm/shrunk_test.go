package slurm

import (
	"testing"
	"time"
)

func TestTheRowAfterAResizeEndsAtItsRequeueIfItsNodesMayBeTrue(t *testing.T) {
	for nodes, want := range map[string]int{"n1": 2, "n[1-4]": 1, "n9": 1} {
		whole := record{job: job{number: "7", part: "7", nodes: "n[1-4]"}, key: recordKey{"7", 10}, start: 10, end: 15, resized: true}
		shrunk := record{job: job{number: "7", part: "7", nodes: nodes}, key: recordKey{"7", 15}, start: 10, end: 50}
		d := dater{queue: map[string]queuedJob{whole.id(): {submitted: time.Unix(35, 0)}}}
		if kept, _ := d.credible([]record{whole, shrunk}, 60); len(kept) != want || kept[want-1].end > 35 {
			t.Errorf("with %s, the rows are %+v", nodes, kept)
		}
	}
}
