//go:build guest

// Package guest_test boots Debian's kernel in QEMU, with the packaged units under systemd. The guard
// there caps through the kernel's own drivers, and the tests read the limits from below those drivers.
//
// A guest's clock counts its instructions and is held back to the host's. A host that stalls thus
// delays a guest but changes nothing that it measures, and no verdict here depends on the host's load.
package guest_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"wattlease/internal/testutil/installed"
)

// imageDir holds what image.sh builds.
var imageDir string

func TestMain(m *testing.M) {
	var err error
	if imageDir, err = os.MkdirTemp("", "guest"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(imageDir)
	// Guests that share a core fall minutes behind. A -parallel on the command line still wins.
	if err := flag.Set("test.parallel", strconv.Itoa(min(3, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

var buildImage = sync.OnceValue(func() error {
	if out, err := exec.Command("./image.sh", imageDir).CombinedOutput(); err != nil {
		return fmt.Errorf("image.sh: %w\n%s", err, out)
	}
	return nil
})

// built returns the path of a file of the image, which the first caller builds.
func built(t *testing.T, name string) string {
	for _, program := range []string{"qemu-system-x86_64", "busybox", "cpio", "iasl", "make", "gcc", "xz", "systemctl", "apt-get"} {
		installed.Program(t, program)
	}
	must(t, buildImage())
	return filepath.Join(imageDir, name)
}

func expect(t *testing.T, output, text string) {
	t.Helper()
	if !strings.Contains(output, text) {
		t.Fatalf("%q is not in:\n%s", text, output)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
