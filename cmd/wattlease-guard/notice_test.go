package main

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestANoticeFailsUnlessTheClusterAnswers(t *testing.T) {
	for delay, want := range map[time.Duration]error{time.Second: nil, answerTime - time.Second: nil, time.Hour: errNoAnswer} {
		synctest.Test(t, func(t *testing.T) {
			err := watchUntilCounted(t.Context(), func(ctx context.Context, answered func()) error {
				time.Sleep(delay)
				answered()
				if time.Sleep(5 * time.Second); want == nil && ctx.Err() != nil {
					t.Error("the other nodes got no time for their cuts")
				}
				<-ctx.Done()
				return nil
			})
			if !errors.Is(err, want) {
				t.Errorf("an answer after %v gives %v", delay, err)
			}
		})
	}
}

func TestANodeOfAClusterIsNotRestoredWithoutNotice(t *testing.T) {
	tree := packageAndGPU(t)
	line := parseFor(t, tree, "enforce", "--boot=100W", "--rest=200W", "--socket", tree.Root+".sock")
	config, err := line.Enforce.configure(slog.New(slog.DiscardHandler))
	if err := errors.Join(err, putAtFloor(t, tree, "--rest=200W")); err != nil {
		t.Fatal(err)
	}
	config.Answered()
	unlock, err := lock(tree.Root + ".sock") // so no guard can watch there
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	if err := restoreTree(t, tree); err == nil || tree.Get(gpuDir, "power1_cap") != "100000000" {
		t.Errorf("it left %v: %v", contents(tree), err)
	}
}
