package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"wattlease/internal/node/hardware"
)

func TestADeviceThatIsBeingMadeIsPassedOver(t *testing.T) {
	devices := devicesFlag{t.TempDir()}
	for node, content := range map[string]string{"a": "", "b": "junk"} {
		if err := os.WriteFile(hardware.Path(devices.Devices, node), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := devices.read(""); err == nil || !strings.Contains(err.Error(), hardware.Path(devices.Devices, "b")) {
		t.Errorf("want the empty file passed over and the junk refused, got %v", err)
	}
	if _, err := devices.read("a"); !errors.Is(err, hardware.ErrBeingMade) {
		t.Errorf("asked for by name, got %v", err)
	}
}
