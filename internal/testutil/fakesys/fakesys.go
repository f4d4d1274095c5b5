// Package fakesys builds trees of plain files that are laid out as Linux's power drivers lay out sysfs.
package fakesys

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Files maps the names of attributes to their values.
type Files map[string]any

// Tree is a directory that stands for /sys.
type Tree struct {
	Root string // it is named sys, so its parent stands for /
	t    testing.TB
}

// New returns an empty tree.
func New(t testing.TB) Tree {
	tree := Tree{filepath.Join(t.TempDir(), "sys"), t}
	tree.Put("class", nil)
	tree.Put("../dev", Files{"kmsg": ""})
	return tree
}

func (tree Tree) must(err error) {
	if err != nil {
		tree.t.Error(err)
	}
}

// Put writes files in a directory, each at one stroke.
func (tree Tree) Put(dir string, files Files) {
	dir = filepath.Join(tree.Root, dir)
	tree.must(os.MkdirAll(dir, 0o755))
	for name, value := range files {
		path := filepath.Join(dir, name)
		tree.must(os.WriteFile(path+".new", fmt.Appendln(nil, value), 0o644))
		tree.must(os.Rename(path+".new", path))
	}
}

// Get returns the first line of a file.
func (tree Tree) Get(dir, name string) string {
	data, err := os.ReadFile(filepath.Join(tree.Root, dir, name))
	tree.must(err)
	line, _, _ := strings.Cut(string(data), "\n")
	return line
}

// Log adds a line to the kernel's log.
func (tree Tree) Log(line string) {
	log, err := os.OpenFile(filepath.Join(tree.Root, "../dev/kmsg"), os.O_WRONLY|os.O_APPEND, 0)
	tree.must(err)
	defer log.Close()
	_, err = fmt.Fprintln(log, line)
	tree.must(err)
}

func (tree Tree) link(from, to string) {
	tree.Put(filepath.Dir(from), nil)
	tree.must(os.Symlink(filepath.Join(tree.Root, to), filepath.Join(tree.Root, from)))
}

// Hwmon adds hwmonN for the hardware at an address, and returns the directory of its attributes.
func (tree Tree) Hwmon(n int, address string, files Files) string {
	device := "devices/" + address
	dir := fmt.Sprintf("%s/hwmon/hwmon%d", device, n)
	tree.Put(dir, files)
	tree.link(dir+"/device", device)
	tree.link(fmt.Sprint("class/hwmon/hwmon", n), dir)
	return dir
}

// Meter adds an ACPI meter, which keeps its attributes in the hardware's directory, and
// returns that. It can cap from lowest to highest watts, unless highest is 0.
func (tree Tree) Meter(n int, label string, lowest, highest int) string {
	address := fmt.Sprintf("ACPI000D:%02d", n)
	tree.Hwmon(n, address, nil)
	files := Files{"name": "power_meter", "path": fmt.Sprint(`\_SB_.PMI`, n), "power1_oem_info": label, "power1_accuracy": "98.0%", "power1_average": 400_000_000, "power1_average_interval": 1000}
	if highest > 0 {
		maps.Copy(files, Files{"power1_cap": highest * 1e6, "power1_cap_min": lowest * 1e6, "power1_cap_max": highest * 1e6})
	}
	tree.Put("devices/"+address, files)
	return "devices/" + address
}

// Zone adds a RAPL zone such as intel-rapl:0, with limits that are on, and returns its directory.
func (tree Tree) Zone(id, name string, watts int, limits ...string) string {
	files := Files{"name": name, "enabled": min(len(limits), 1), "energy_uj": 0, "max_energy_range_uj": 262143328850}
	for i, limit := range limits {
		for key, value := range (Files{"name": limit, "power_limit_uw": watts * 1e6, "max_power_uw": watts * 1e6, "time_window_us": 9760}) {
			files[fmt.Sprintf("constraint_%d_%s", i, key)] = value
		}
	}
	tree.Put("class/powercap/"+id, files)
	return "class/powercap/" + id
}

// Watch returns a function that reports whether any file in the tree has since been opened for writing and closed.
func (tree Tree) Watch() (written func() bool) {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		tree.t.Fatal(err)
	}
	tree.t.Cleanup(func() { _ = unix.Close(events) })
	tree.must(filepath.WalkDir(tree.Root, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_, err = unix.InotifyAddWatch(events, path, unix.IN_CLOSE_WRITE)
		}
		return err
	}))
	return func() bool {
		n, _ := unix.Read(events, make([]byte, 4096))
		return n > 0
	}
}
