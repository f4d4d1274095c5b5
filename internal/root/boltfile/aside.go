package boltfile

import (
	"fmt"
	"os"
)

// SetAside renames a damaged file. It or an earlier one may hold the only copy of something,
// so none is deleted: the largest gets the name, and each other that name with a number.
func SetAside(path, aside string) (keptAs string, _ error) {
	numbered := aside
	for n := 1; sizeOf(numbered) > 0; n++ {
		numbered = fmt.Sprint(aside, ".", n)
	}
	if sizeOf(path) < sizeOf(aside) {
		return numbered, os.Rename(path, numbered)
	}
	if numbered != aside {
		if err := os.Rename(aside, numbered); err != nil {
			return "", err
		}
	}
	return aside, os.Rename(path, aside)
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}
