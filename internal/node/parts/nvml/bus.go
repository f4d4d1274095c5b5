// Package nvml drives NVIDIA's GPUs through NVIDIA's management library, which is loaded
// only if the machine has it. The package needs cgo, so only wattlease-guard imports it.
package nvml

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

// allFound returns an error if the PCI bus has more of NVIDIA's compute GPUs than were found.
// One that the library cannot reach would be neither capped nor counted.
func allFound(sysfs string, gpus []parts.Found, remedy string) error {
	const nvidia, computeGPU = "0x10de", "0x0302"
	devices, _ := filepath.Glob(filepath.Join(sysfs, "bus/pci/devices/*"))
	present, found := 0, len(gpus)
	for _, path := range devices {
		if dir := attr.Dir(path); dir.Text("vendor") == nvidia && strings.HasPrefix(dir.Text("class"), computeGPU) {
			present++
		} else if slices.ContainsFunc(gpus, func(f parts.Found) bool { return f.Describe().Name == "gpu-"+filepath.Base(path) }) {
			found-- // it is for a display
		}
	}
	if present > found {
		return fmt.Errorf("only %d of the machine's %d NVIDIA GPUs can be reached: %s", found, present, remedy)
	}
	return nil
}
