package cli

import (
	"fmt"
	"os"

	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/state"
)

// Restore holds what the command that restores a backup needs beside a root's flags.
type Restore struct {
	File      string      `arg:"" help:"What backup wrote. Give every root the same file."`
	Cap       power.Watts `placeholder:"POWER" help:"The cap to start under, and the new feed. Without it, nodes stay at their floors until 'cap set'. Give every root the same."`
	NewTokens bool        `help:"Drop the backup's tokens, and admit only this cluster directory's admin.token, as after a change of keys. Give it to every root."`
	DryRun    bool        `short:"n" help:"Only check the file, and say what it holds."`
	JSON      bool        `help:"Say what it holds as one line of JSON."`
}

// Help is kong's longer description.
func (*Restore) Help() string {
	return `For when most roots' disks are lost; for fewer, see "wattlease root replace". Stop every root, empty its data directory, and run this on each in place of "wattlease root". Managers and nodes can keep running: nodes are at their floors for about 16 seconds, while the roots listen for them. Later starts are plain "wattlease root".

Changes made after the backup are lost. So the backup's cap is not trusted: name today's with --cap. Nor are its circuits: if it has any, nodes stay at their floors until "wattlease circuit confirm". If the first were added after it, import them before you name a cap.`
}

// Open says what the backup holds, and returns it as it is to be restored.
func (cmd *Restore) Open(clusterDir string) (*backup.Backup, error) {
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
	if !cmd.JSON {
		cmd.noteWhatFollows(b.State)
	}
	if cmd.NewTokens {
		if err := replaceTokens(b, clusterDir); err != nil {
			return nil, err
		}
	}
	return &b, show(&common{JSON: cmd.JSON}, contentsOf(cmd.File, b), printContents)
}

func (cmd *Restore) noteWhatFollows(s *state.State) {
	if cmd.Cap != 0 {
		notef("the feed will be %s too, since a lowering of it may have been lost; `wattlease feed set` changes it", exact(int64(cmd.Cap)))
	}
	if len(s.Circuits) > 0 {
		notef("nodes will stay at their floors until you have checked the circuits and said `wattlease circuit confirm`, since a change of them may have been lost")
	}
	if s.Schedule.Used() {
		notef("nodes will stay at their floors until you have checked the limits and loads and said `wattlease limit confirm`, since a change of them may have been lost")
	}
}

// replaceTokens leaves a backup with only the cluster directory's admin token, and says so in its history.
func replaceTokens(b backup.Backup, clusterDir string) error {
	config, err := cluster.Load(clusterDir)
	if err != nil {
		return err
	}
	b.State.Accounts = nil
	request := state.Request{
		Kind: state.AddToken, Account: &state.Account{Name: "admin", Role: state.AdminRole, Hash: config.AdminHash},
		Actor: "(restore)", Reason: "every earlier token was dropped",
		At: b.Taken.UnixMilli(), // not the present, since every root must arrive at the same bytes
	}
	nextIndex := b.State.Revision - b.State.Base + 1
	result := b.State.Apply(nextIndex, state.Command{Request: &request})
	if result.Refusal != nil {
		return &exitError{exitRefused, result.Refusal.Message}
	}
	return nil
}

// checkNamedCap refuses what `cap set` would. A backup of format 1 has no feed, so the roots check that.
func checkNamedCap(named power.Watts, backup *state.State) error {
	const advice = "leave out --cap, and set the cap once the roots are up"
	switch {
	case named != 0 && named < backup.LowestCap():
		return &exitError{exitRefused, fmt.Sprintf("a cap of %v does not fit the backup's floors of %v: %s", named, backup.LowestCap(), advice)}
	case backup.Feed != 0 && named > backup.Feed:
		return &exitError{exitRefused, fmt.Sprintf("a cap of %v is above the backup's feed of %v: %s", named, backup.Feed, advice)}
	}
	return nil
}
