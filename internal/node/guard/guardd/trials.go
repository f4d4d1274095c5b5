package guardd

import (
	"encoding/json"
	"os"
	"slices"

	"wattlease/internal/node/parts"
)

// savedTrials is in a file beside the floor's. It keeps the parts' trials from one guard to the next, until the machine boots.
// It names the parts, since the next guard may not find them all.
type savedTrials struct {
	Machine  uint64
	Untested []string
}

// trials is what the daemon knows of that file.
type trials struct {
	untested uint64   // as last sent on changes
	missing  []string // parts on trial that this guard has not found
	changes  chan uint64
}

func (c *Config) trialsFile() string { return c.FloorFile + ".trials" }

// loadTrials finds none in a file that it cannot read. A quarantine then ends only once every part has passed.
func (c *Config) loadTrials() trials {
	t := trials{changes: make(chan uint64)}
	var saved savedTrials
	text, _ := os.ReadFile(c.trialsFile())
	if json.Unmarshal(text, &saved) != nil || saved.Machine != c.ID {
		return t
	}
	for _, name := range saved.Untested {
		if i := slices.IndexFunc(c.Parts.Parts, func(p parts.Part) bool { return p.Describe().Name == name }); i >= 0 {
			t.untested |= 1 << i
		} else {
			t.missing = append(t.missing, name)
		}
	}
	return t
}

// noteTrials hands a change to saveTrials, unless that is busy. The next call then does.
func (d *daemon) noteTrials() {
	if untested := d.Untested(); untested != d.trials.untested {
		select {
		case d.trials.changes <- untested:
			d.trials.untested = untested
		default:
		}
	}
}

func (d *daemon) saveTrials() {
	for untested := range d.trials.changes {
		saved := savedTrials{Machine: d.config.ID, Untested: slices.Clone(d.trials.missing)}
		for i, p := range d.config.Parts.Parts {
			if untested>>i&1 != 0 {
				saved.Untested = append(saved.Untested, p.Describe().Name)
			}
		}
		text, _ := json.Marshal(saved) // it has only strings and a number
		if err := os.WriteFile(d.config.trialsFile(), text, 0o600); err != nil {
			d.warnSeldom("the next guard will not know which parts are on trial", "error", err)
		}
	}
}
