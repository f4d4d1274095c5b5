package filelock

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestCloseUnlocksAFileThatAChildStillHas(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	first, err := os.Open(dir)
	check(err)
	check(Take(first))
	child := exec.Command("cat")
	child.ExtraFiles = []*os.File{first}
	input, err := child.StdinPipe()
	check(err)
	check(child.Start())
	defer func() { check(errors.Join(input.Close(), child.Wait())) }()

	second, err := os.Open(dir)
	check(err)
	if err := Take(second); !errors.Is(err, ErrHeld) {
		t.Errorf("a second lock: %v", err)
	}
	check(Close(first))
	check(Take(second))
	check(Close(second))
}
