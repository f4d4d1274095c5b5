package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestANoticeFailsUnlessTheClusterAnswers(t *testing.T) {
	for delay, want := range map[time.Duration]error{time.Second: nil, answerTime - time.Second: nil, time.Hour: errNoAnswer} {
		synctest.Test(t, func(t *testing.T) {
			err := watchUntilCounted(t.Context(), func(ctx context.Context, answered func()) error {
				time.Sleep(delay)
				answered()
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
	t.Run("once it has had an answer", func(t *testing.T) { expectNoRestore(t, true) })
	t.Run("before its agent has run", func(t *testing.T) { expectNoRestore(t, false) })
}

func expectNoRestore(t *testing.T, answered bool) {
	tree := packageAndGPU(t)
	line := parseFor(t, tree, "enforce", "--boot=100W", "--rest=200W", "--socket", tree.Root+".sock")
	config, err := line.Enforce.configure(slog.New(slog.DiscardHandler))
	if err := errors.Join(err, putAtFloor(t, tree, "--rest=200W")); err != nil {
		t.Fatal(err)
	}
	if answered {
		config.Answered()
	} else if err := os.CopyFS(tree.Root+".etc", fstest.MapFS{"cluster.yaml": {}}); err != nil {
		t.Fatal(err)
	}
	unlock, err := lock(tree.Root + ".sock") // so no guard can watch there
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	if err := restoreTree(t, tree); err == nil || tree.Get(gpuDir, "power1_cap") != "100000000" {
		t.Errorf("it left %v: %v", contents(tree), err)
	}
}
