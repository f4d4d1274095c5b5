package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestReaderThatHangsHoldsUpNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		w := New(to)
		const size, fitting = 1 << 10, maxQueued >> 10
		var want strings.Builder
		for i := range fitting + 5 {
			fmt.Fprintf(w, "%*d\n", size-1, i) // the test deadlocks if this waits
			if i < fitting {
				fmt.Fprintf(&want, "%*d\n", size-1, i)
			}
		}
		w.Flush(time.Second)

		go func() {
			w.Flush(time.Hour)
			fmt.Fprintln(w, "later")
			w.Flush(time.Hour)
			to.Close()
		}()
		got, err := io.ReadAll(from)
		rest, inOrder := strings.CutPrefix(string(got), want.String())
		if err != nil || !inOrder || !strings.HasSuffix(rest, "dropped here\" lines=5\nlater\n") {
			t.Errorf("the log ends in %q, or %v", got[max(0, len(got)-200):], err)
		}
	})
}
