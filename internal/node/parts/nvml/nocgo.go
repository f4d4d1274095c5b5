//go:build !cgo

package nvml

import "wattlease/internal/node/parts"

// Find finds nothing, since the library cannot be loaded without cgo.
func Find(sysfs string) ([]parts.Found, error) {
	return nil, allFound(sysfs, nil, "build wattlease-guard with CGO_ENABLED=1")
}
