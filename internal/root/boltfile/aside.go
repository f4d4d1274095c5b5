package boltfile

import "os"

// SetAside renames a damaged file. An earlier one of that name may hold the only copy of
// something, so the largest of those is kept too, under a name that ends in ".older".
func SetAside(path, aside string) error {
	if older := aside + ".older"; sizeOf(aside) > sizeOf(older) {
		if err := os.Rename(aside, older); err != nil {
			return err
		}
	}
	return os.Rename(path, aside)
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}
