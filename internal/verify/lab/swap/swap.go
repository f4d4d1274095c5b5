// Package swap replaces files that other processes read, or that must be whole
// when their writer is killed.
package swap

import "os"

// File gives path new content in one step. Unlike the usual libraries it does
// not sync, which would make the lab's faults and requests late.
func File(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
