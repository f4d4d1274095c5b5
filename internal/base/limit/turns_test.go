package limit

import (
	"context"
	"errors"
	"testing"
)

// A root that was stopping once answered a read of usage without the jobs whose tallies it had stopped waiting for.
func TestACallThatHasEndedGetsNoTurn(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	end()
	for range 100 {
		if err := NewTurns(1).Run(ctx, "a", func() error { return nil }); !errors.Is(err, context.Canceled) {
			t.Fatalf("the work was done, with the error %v", err)
		}
	}
}
