package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// changing holds the flags of every command that changes something.
type changing struct {
	common
	DryRun     bool          `short:"n" help:"Show who would lose how much, and change nothing."`
	Reason     string        `short:"m" blank:"" help:"Why; kept in the history."`
	IfRevision *uint64       `placeholder:"N" help:"Refuse if anything but tokens, job notices and meters' readings has changed since revision N, which status and --dry-run print."`
	NoWait     bool          `help:"Return once the change is saved, before it is enforced."`
	Wait       time.Duration `default:"30s" help:"How long to wait for the change to be enforced."`

	// afterSaving, if set, says more of a change that has been saved, and reports whether it is one for later.
	afterSaving func(*client.Client) (later bool)
	// atOnce marks a change that holds as soon as it is saved.
	atOnce bool
	// earlier holds the revisions of the changes that a command saved before its last. They are waited for too.
	earlier []uint64
}

// Validate is called by kong.
func (f *changing) Validate() error {
	switch {
	case f.IfRevision != nil && *f.IfRevision == 0:
		return errors.New("--if-revision 0 would guard against nothing; give the revision that `wattlease status` prints")
	case f.Wait <= 0:
		return errors.New("--wait must be above zero; to return once the change is saved, use --no-wait")
	}
	return nil
}

func (f *changing) change() api.Change {
	change := api.Change{Reason: f.Reason, DryRun: f.DryRun}
	if f.IfRevision != nil {
		change.IfRevision = *f.IfRevision
	}
	return change
}

// sender makes a change, as the client's methods do.
type sender[R any] = func(*client.Client, context.Context, R) (api.Saved, error)

// apply is a command that sends one change and follows it to its end.
func apply[R any](ctx context.Context, f *changing, send sender[R], request R) error {
	return f.run(func(c *client.Client) error {
		sent := time.Now()
		saved, err := send(c, ctx, request)
		if err != nil {
			return err
		}
		if saved.Note != "" {
			notef("note: %s", saved.Note)
		}
		if f.DryRun {
			return show(&f.common, saved, printPreview)
		}
		if !f.JSON {
			fmt.Printf("saved at revision %d\n", saved.Revision)
		}
		progress := api.Progress{Revision: saved.Revision, Enforced: f.atOnce}
		later := f.afterSaving != nil && f.afterSaving(c)
		if !f.NoWait && !later && !f.atOnce {
			progress, err = f.followAll(ctx, c, append(f.earlier, saved.Revision))
		}
		if progress.Untested != nil && !f.JSON {
			defer noteUntested(*progress.Untested)
		}
		return errors.Join(err, show(&f.common, progress, func(p printer, progress api.Progress) {
			if progress.Watched {
				p.linef("in effect after %s, but only watched: some of its nodes draw what they like", time.Since(sent).Round(time.Millisecond))
			} else if progress.Enforced {
				p.linef("enforced after %s", time.Since(sent).Round(time.Millisecond))
			}
		}))
	})
}

// followAll returns the progress of the first change that is not enforced, or else that of the last.
func (f *changing) followAll(ctx context.Context, c *client.Client, revisions []uint64) (progress api.Progress, err error) {
	ctx, cancel := context.WithTimeout(ctx, f.Wait)
	defer cancel()
	for _, revision := range revisions {
		if progress, err = f.follow(ctx, c, revision); !progress.Enforced {
			break
		}
	}
	return progress, err
}

// follow waits for a saved change to be enforced, and says what holds it up.
func (f *changing) follow(ctx context.Context, c *client.Client, revision uint64) (api.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Wait)
	defer cancel()
	last := api.Progress{Revision: revision}
	wait := min(time.Second, f.Wait/2)
	for ctx.Err() == nil {
		progress, err := c.Progress(ctx, revision, wait)
		if client.OutcomeOf(err) == client.Refused {
			return last, &exitError{exitNotEnforced, "saved, but its progress cannot be read: " + err.Error()}
		}
		if err != nil {
			continue // an outage, which the change outlasts
		}
		if progress.Enforced || progress.Watched {
			return progress, nil
		}
		if progress.Done() {
			return progress, &client.UnenforcedError{Progress: progress}
		}
		if progress.WaitingFor != last.WaitingFor && progress.WaitingFor != "" {
			notef("waiting for %s", brief(progress.WaitingFor))
		}
		last = progress
	}
	return last, &client.UnenforcedError{Progress: last}
}

// parsePower takes several words, since 24 MW is typed without quotes.
func parsePower(words []string) (int64, error) {
	watts, err := power.Parse(strings.Join(words, " "))
	return int64(watts), err
}

// applyPower is apply for a request that has an amount of power.
func applyPower[R any](ctx context.Context, f *changing, words []string, send sender[R], request func(watts int64) R) error {
	watts, err := parsePower(words)
	if err != nil {
		return Report(err, f.JSON)
	}
	return apply(ctx, f, send, request(watts))
}
