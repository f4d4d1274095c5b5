package ports

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// lastFree is the port that the system chose last.
var lastFree uint16 = 40000

// start begins an agent's run while some ports are in use.
func start(t *testing.T, dir, node string, told uint16, inUse ...uint16) (b *Book, got uint16, unmoved bool) {
	t.Helper()
	b, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	err = b.Listen(node, netip.AddrPortFrom(netip.IPv4Unspecified(), told), func(addr netip.AddrPort) error {
		if got = addr.Port(); slices.Contains(inUse, got) {
			return syscall.EADDRINUSE
		} else if got == anyPort {
			lastFree++
			got = lastFree
		}
		return nil
	})
	if err == nil {
		unmoved, err = b.Note(node, told, got)
	}
	if err != nil {
		t.Fatal(err)
	}
	return b, got, unmoved
}

func notes(t *testing.T, dir string, ports ...uint16) (unmoved []bool) {
	t.Helper()
	for _, port := range ports {
		b, _, is := start(t, dir, "n1", port)
		b.Close()
		unmoved = append(unmoved, is)
	}
	return unmoved
}

func TestOnlyAChangeOnThisMachineAccountsForANewPort(t *testing.T) {
	for name, c := range map[string]struct {
		ports   []uint16
		unmoved []bool
	}{
		"one port":                 {[]uint16{7401, 7401, 7401}, []bool{false, true, true}},
		"a low one":                {[]uint16{80, 80}, []bool{false, true}},
		"any free one":             {[]uint16{0, 0}, []bool{false, true}},
		"another, twice, and back": {[]uint16{17401, 7402, 7402, 17401}, []bool{false, false, false, false}},
	} {
		if got := notes(t, t.TempDir(), c.ports...); !slices.Equal(got, c.unmoved) {
			t.Errorf("%s: the runs are unmoved: %v", name, got)
		}
	}
}

func TestNoRunOnACopyAccountsForANewPort(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	notes(t, original, 0)
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if got := notes(t, copied, 0, 0, 7402); slices.Contains(got, false) {
		t.Errorf("the runs are unmoved: %v", got)
	}
}

func TestOnlyAnotherAgentOnThisMachineAccountsForALostPort(t *testing.T) {
	dir := t.TempDir()
	b, first, _ := start(t, dir, "n1", anyPort)
	b.Close()
	b, again, _ := start(t, dir, "n1", anyPort)
	if b.Close(); again != first {
		t.Errorf("it moves from port %d to %d", first, again)
	}
	b, _, unmoved := start(t, dir, "n1", anyPort, first)
	if b.Close(); !unmoved {
		t.Error("it accounts for a port that its original may have")
	}
	start(t, dir, "n2", first)
	if _, _, unmoved := start(t, dir, "n1", anyPort, first); unmoved {
		t.Error("it does not account for a port that its neighbour has")
	}
}

// runOldVersion leaves the note as a run of 0.4.0 on any port does.
func runOldVersion(t *testing.T, dir string) {
	t.Helper()
	file, err := openFile(filepath.Join(dir, "n1.port"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &stat); err != nil {
		t.Fatal(err)
	}
	const format = "file %s port %5d\n"
	if _, err := fmt.Fscanf(bufio.NewReader(file), format, new(string), new(uint16)); err != nil && stat.Size > 0 {
		t.Fatal("it cannot read the note: ", err)
	}
	if _, err := file.WriteAt(fmt.Appendf(nil, format, fmt.Sprintf("%x:%x", stat.Dev, stat.Ino), anyPort), 0); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheFirstRunAfterEachUpgradeAccountsForANewPort(t *testing.T) {
	dir := t.TempDir()
	for upgrade := range 2 {
		runOldVersion(t, dir)
		if got := notes(t, dir, 0, 0, 0); !slices.Equal(got, []bool{false, true, true}) {
			t.Errorf("after upgrade %d, the runs are unmoved: %v", upgrade, got)
		}
	}
}
