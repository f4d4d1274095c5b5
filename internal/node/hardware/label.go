package hardware

import (
	"errors"
	"io/fs"
	"os"
	"strings"
)

// The halls of a site can share one machine, and so one directory of devices. A label tells outside readers which cluster
// a device serves, by that cluster's roots. It is a symbolic link, so a reader sees all of it or none.

func labelPath(dir, node string) string {
	return strings.TrimSuffix(Path(dir, node), fileSuffix) + ".roots"
}

// SetLabel is for the agent that has the device open.
func SetLabel(dir, node string, roots []string) error {
	path := labelPath(dir, node)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Symlink(strings.Join(roots, " "), path)
}

// Label returns the roots that the device's last agent was given, or none if that agent has not said.
func Label(dir, node string) []string {
	roots, _ := os.Readlink(labelPath(dir, node))
	return strings.Fields(roots)
}
