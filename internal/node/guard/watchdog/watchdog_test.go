package watchdog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"wattlease/internal/testutil/fakesys"
)

func TestIdentify(t *testing.T) {
	const first, second, ipmi = "class/watchdog/watchdog0", "class/watchdog/watchdog1", "module/ipmi_watchdog/parameters"
	class := func(identity string, nowayout int) fakesys.Files {
		return fakesys.Files{"identity": identity, "nowayout": nowayout}
	}
	module := func(action string, panicTimeout int, nowayout string) fakesys.Files {
		return fakesys.Files{"action": action, "panic_wdt_timeout": panicTimeout, "nowayout": nowayout}
	}
	type dirs = map[string]fakesys.Files
	for _, c := range []struct {
		dirs                  dirs
		device, name, refusal string
	}{
		{dirs{first: class("i6300ESB timer", 0)}, "watchdog", "i6300ESB timer", ""},
		{dirs{first: class("Software Watchdog", 0), second: class("i6300ESB timer", 0)}, "watchdog1", "i6300ESB timer", ""},
		{dirs{ipmi: module("power_off", 1, "N"), second: class("iTCO_wdt", 0)}, "watchdog", "IPMI", ""},
		{nil, "watchdog", "", "no such watchdog"},
		{dirs{ipmi: module("reset", 1, "N")}, "watchdog0", "", "no such watchdog"},
		{dirs{first: class("Software Watchdog", 0), ipmi: module("reset", 1, "N")}, "watchdog", "", "softdog"},
		{dirs{first: class("iTCO_wdt", 0)}, "watchdog", "", "TCO"},
		{dirs{first: class("wdat_wdt", 0)}, "watchdog0", "", "not known"},
		{dirs{first: nil}, "watchdog", "", "identity"},
		{dirs{first: class("i6300ESB timer", 1)}, "watchdog", "", "nowayout=0"},
		{dirs{ipmi: module("reset", 1, "Y")}, "watchdog", "", "nowayout=0"},
		{dirs{ipmi: module("reset", 255, "N")}, "watchdog", "", "panic_wdt_timeout=1"},
		{dirs{ipmi: module("none", 1, "N")}, "watchdog", "", "action=reset"},
	} {
		tree := fakesys.New(t)
		for dir, files := range c.dirs {
			tree.Put(dir, files)
		}
		name, err := Identify(tree.Root, filepath.Join(tree.Root, "../dev", c.device))
		if c.refusal == "" && (err != nil || name != c.name) || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%s among %v: got %q, %v", c.device, c.dirs, name, err)
		}
	}
}

func TestAFileThatIsNoWatchdogTakesNoFeed(t *testing.T) {
	d := Device{Path: filepath.Join(t.TempDir(), "watchdog")}
	if err := d.Disarm(); err != nil {
		t.Errorf("disarming before the first feed: %v", err)
	}
	if err := os.WriteFile(d.Path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if d.Feed(time.Second) == nil {
			t.Error("a feed succeeded")
		}
	}
	err := d.Disarm()
	if written, _ := os.ReadFile(d.Path); err != nil || string(written) != "V" {
		t.Errorf("disarming wrote %q: %v", written, err)
	}
}
