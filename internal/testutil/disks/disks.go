// Package disks gives a test file systems of its own, which only the calling goroutine sees.
package disks

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"wattlease/internal/testutil/installed"
)

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// mountPoint keeps the calling goroutine's mounts from all others.
func mountPoint(tb testing.TB) string {
	dir := tb.TempDir()
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		tb.Skip("it needs a mount namespace:", err)
	}
	check(tb, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	tb.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // the test may have been skipped before its mount
	return dir
}

// InMemory returns the top of a tmpfs of that size.
func InMemory(tb testing.TB, size string) string {
	dir := mountPoint(tb)
	check(tb, unix.Mount("tmpfs", dir, "tmpfs", 0, "size="+size))
	return dir
}

// Image is a real file system in a file.
type Image struct {
	Dir string // where it is mounted

	tb   testing.TB
	file string
}

// NewImage makes one of a kind such as ext4, and mounts it.
func NewImage(tb testing.TB, kind, size string) *Image {
	i := &Image{tb: tb, file: filepath.Join(tb.TempDir(), "image"), Dir: mountPoint(tb)}
	check(tb, exec.CommandContext(tb.Context(), "truncate", "-s", size, i.file).Run())
	check(tb, exec.CommandContext(tb.Context(), installed.Program(tb, "mkfs."+kind), "-q", i.file).Run())
	i.mount()
	return i
}

func (i *Image) mount() {
	if out, err := exec.CommandContext(i.tb.Context(), "mount", "-o", "loop", i.file, i.Dir).CombinedOutput(); err != nil {
		i.tb.Skipf("it needs a loop device: %s", out)
	}
}

// CutPower drops all that has not been synced, and mounts what is left.
func (i *Image) CutPower() {
	const shutDown, withoutFlushing = 0x8004587d, 2 // FS_IOC_SHUTDOWN
	top, err := os.Open(i.Dir)
	check(i.tb, err)
	check(i.tb, unix.IoctlSetPointerInt(int(top.Fd()), shutDown, withoutFlushing))
	check(i.tb, top.Close())
	check(i.tb, unix.Unmount(i.Dir, 0))
	i.mount()
}
