package guardd

import (
	"fmt"
	"os"
)

// A file beside the floor's keeps the parts' trials from one guard to the next, until the machine boots.
const trialsFormat = "machine %x untested %b\n"

func (c *Config) trialsFile() string { return c.FloorFile + ".trials" }

func (c *Config) loadTrials() (untested uint64) {
	var id uint64
	text, _ := os.ReadFile(c.trialsFile())
	if _, err := fmt.Sscanf(string(text), trialsFormat, &id, &untested); err != nil || id != c.ID {
		return 0
	}
	return untested
}

// noteTrials hands a change to saveTrials, unless that is busy. The next call then does.
func (d *daemon) noteTrials() {
	if untested := d.Untested(); untested != d.untested {
		select {
		case d.trials <- untested:
			d.untested = untested
		default:
		}
	}
}

func (d *daemon) saveTrials() {
	for untested := range d.trials {
		if err := os.WriteFile(d.config.trialsFile(), fmt.Appendf(nil, trialsFormat, d.config.ID, untested), 0o600); err != nil {
			d.warnSeldom("the next guard will not know which parts are on trial", "error", err)
		}
	}
}
