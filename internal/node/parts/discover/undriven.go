package discover

import (
	"path/filepath"
	"slices"
	"strings"

	"wattlease/internal/node/parts"
	"wattlease/internal/node/parts/attr"
)

// undriven describes the accelerators on the PCI bus that no driver has found. Package nvml answers for NVIDIA's.
func undriven(sysfs string, found []parts.Found) (notes []string) {
	const nvidia = "0x10de"
	classes := []string{"0x0302", "0x0380", "0x1200"} // 3D, other display and processing; VGA would take in every BMC
	devices, _ := filepath.Glob(filepath.Join(sysfs, "bus/pci/devices/*"))
	for _, path := range devices {
		dir, name := attr.Dir(path), "gpu-"+filepath.Base(path)
		accelerates := slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(dir.Text("class"), class) })
		driven := slices.ContainsFunc(found, func(f parts.Found) bool { return f.Describe().Name == name })
		if accelerates && !driven && dir.Text("vendor") != nvidia {
			notes = append(notes, name+": no driver that is loaded can cap it, so --rest must cover all that it draws")
		}
	}
	return notes
}
