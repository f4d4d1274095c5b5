package cli

import (
	"errors"
	"fmt"
	"os"

	"wattlease/internal/base/power"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/state"
)

// Restore holds what the command that restores a backup needs beside a root's flags.
type Restore struct {
	File      string      `arg:"" help:"What backup wrote. Give every root the same file."`
	Cap       power.Watts `placeholder:"POWER" help:"The cap to start under, and the new feed. Without it, nodes stay at their floors until 'cap set'. Give every root the same."`
	NewTokens bool        `help:"Drop the backup's tokens, and admit only this cluster directory's admin.token, as after a change of keys. Give it to every root."`
	Live      bool        `xor:"purpose" help:"Restore the real cluster, which managers, agents, halls and a site will follow. Give this or --rehearse to every root."`
	Rehearse  bool        `xor:"purpose" help:"Restore for practice, as a cluster that no manager, agent, hall or site can follow or hear."`
	DryRun    bool        `short:"n" help:"Only check the file, and say what it holds."`
	JSON      bool        `help:"Say what it holds as one line of JSON."`
}

// Help is kong's longer description.
func (*Restore) Help() string {
	return `For when most roots' disks are lost; for fewer, see "wattlease root replace". Stop every root, empty its data directory, and run this with --live on each in place of "wattlease root". Managers and nodes can keep running: nodes are at their floors for about 16 seconds, while the roots listen for them. Later starts are plain "wattlease root".

Changes made after the backup are lost. So the backup's cap is not trusted: name today's with --cap. Nor is the rest: nodes stay at their floors until you have said "wattlease confirm". Until then, only admin.token works.`
}

// errNoPurpose asks what only the operator knows. To an agent that has missed a root's removal, a practice on that machine looks like a true restore.
var errNoPurpose = errors.New("say what this restore is for: --live if the machine is to follow it, or --rehearse if it is for practice")

// Open says what the backup holds, and returns it as it is to be restored.
func (cmd *Restore) Open() (*backup.Backup, error) {
	if !cmd.Live && !cmd.Rehearse && !cmd.DryRun {
		return nil, errNoPurpose
	}
	file, err := os.ReadFile(cmd.File)
	if err != nil {
		return nil, err
	}
	b, err := backup.Unpack(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cmd.File, err)
	}
	if err := checkNamedCap(cmd.Cap, b.State); err != nil {
		return nil, err
	}
	// A backup of format 1 takes the cluster file's feed, which is not known here.
	if err := (&state.Genesis{Backup: b.Snapshot, Cap: cmd.Cap, Feed: cmd.Cap}).Check(); err != nil {
		return nil, &exitError{exitRefused, fmt.Sprintf("%s cannot be restored: %v", cmd.File, err)}
	}
	if !cmd.JSON {
		cmd.noteWhatFollows(b.State)
	}
	return &b, show(&common{JSON: cmd.JSON}, contentsOf(cmd.File, b), printContents)
}

func (cmd *Restore) noteWhatFollows(s *state.State) {
	if cmd.Cap != 0 {
		notef("the feed will be %s too, since a lowering of it may have been lost; `wattlease feed set` changes it", exact(int64(cmd.Cap)))
	}
	if goal := s.CapGoal(); goal < s.Cap {
		notef("the backup's cap was on its way down to %s", exact(int64(goal)))
	}
	notef("nodes will stay at their floors until `wattlease confirm`, since changes of tokens, circuits and limits may have been lost")
}

// checkNamedCap refuses what `cap set` would, except the backup's own cap if a load had passed that. A backup of format 1 has no feed, so the roots check that.
func checkNamedCap(named power.Watts, backup *state.State) error {
	const advice = "leave out --cap, and set the cap once the roots are up"
	switch lowest := backup.LowestRestoredCap(); {
	case named != 0 && named < lowest:
		return &exitError{exitRefused, fmt.Sprintf("a cap of %v does not fit the backup's floors and loads of %v: %s", named, lowest, advice)}
	case backup.Feed != 0 && named > backup.Feed:
		return &exitError{exitRefused, fmt.Sprintf("a cap of %v is above the backup's feed of %v: %s", named, backup.Feed, advice)}
	}
	return nil
}
