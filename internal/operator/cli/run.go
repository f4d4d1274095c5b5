// Package cli holds the commands that operators run against a cluster.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// Commands is the grammar of the operators' commands, for kong.
type Commands struct {
	Status  statusCmd  `cmd:"" group:"Operating" help:"Show the cap, the draw, what is not yet enforced and what is wrong."`
	Cap     capCmd     `cmd:"" group:"Operating" help:"Show or change the machine's power cap."`
	Limit   limitCmd   `cmd:"" group:"Operating" help:"Show, add or remove named limits, which come and go by themselves. The lowest wins."`
	Load    loadCmd    `cmd:"" group:"Operating" help:"Show or set other loads on the feed, which are taken off the cap."`
	Ramp    rampCmd    `cmd:"" group:"Operating" help:"Show or bound how fast the machine's draw may rise."`
	Feed    feedCmd    `cmd:"" group:"Operating" help:"Show or change what the building delivers, which no cap may pass."`
	Circuit circuitCmd `cmd:"" group:"Operating" help:"Show or change the limits of racks, rows and other fixed sets of nodes."`
	Why     whyCmd     `cmd:"" group:"Operating" help:"Say what slows a job or limits a node now, or what slowed a job that has ended."`
	Floor   floorCmd   `cmd:"" group:"Operating" help:"Show or change the power that nodes are sure to get."`
	Node    nodeCmd    `cmd:"" group:"Operating" help:"Run a node's agent, or list, add, change, move, switch and remove nodes."`
	Enclave enclaveCmd `cmd:"" group:"Operating" help:"List, create, split, merge and end enclaves."`
	Job     jobCmd     `cmd:"" group:"Operating" help:"List jobs, show what one got, change a priority, or announce a start or an end."`
	Usage   usageCmd   `cmd:"" group:"Operating" help:"Sum the energy of ended jobs by account, user or partition."`
	History historyCmd `cmd:"" group:"Operating" help:"Show who changed what, when and why."`
	Token   tokenCmd   `cmd:"" group:"Operating" help:"List, create and revoke tokens."`
	Backup  backupCmd  `cmd:"" group:"Operating" help:"Save the cluster's state to a file."`
}

// common holds the flags of every command that calls the API.
type common struct {
	Connection
	JSON bool `help:"Print one line of JSON."`
}

// run connects, calls do, and gives its error an exit code.
func (f *common) run(do func(*client.Client) error) error {
	c, err := f.Client()
	if err == nil {
		defer c.Close()
		err = do(c)
	}
	return Report(err, f.JSON)
}

// show prints a value as JSON or for people.
func show[T any](f *common, value T, human func(printer, T)) error {
	if f.JSON {
		return printJSON(os.Stdout, value)
	}
	p := newPrinter(os.Stdout)
	human(p, value)
	return p.flush()
}

// query is a command that fetches one value and prints it.
func query[T any](ctx context.Context, f *common, fetch func(*client.Client, context.Context) (T, error), human func(printer, T)) error {
	return f.run(func(c *client.Client) error {
		value, err := fetch(c, ctx)
		if err != nil {
			return err
		}
		return show(f, value, human)
	})
}

// changing holds the flags of every command that changes something.
type changing struct {
	common
	DryRun     bool          `short:"n" help:"Show who would lose how much, and change nothing."`
	Reason     string        `short:"m" help:"Why; kept in the history."`
	IfRevision *uint64       `placeholder:"N" help:"Refuse if an operator has changed anything since revision N, which status and --dry-run print."`
	NoWait     bool          `help:"Return once the change is saved, before it is enforced."`
	Wait       time.Duration `default:"30s" help:"How long to wait for the change to be enforced."`

	// afterSaving, if set, says more of a change that has been saved, and reports whether it is one for later.
	afterSaving func(*client.Client) (later bool)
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

// apply is a command that sends one change and follows it to its end.
func apply[R any](ctx context.Context, f *changing, send func(*client.Client, context.Context, R) (api.Saved, error), request R) error {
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
		progress := api.Progress{Revision: saved.Revision}
		later := f.afterSaving != nil && f.afterSaving(c)
		if !f.NoWait && !later {
			progress, err = f.follow(ctx, c, saved.Revision)
		}
		return errors.Join(err, show(&f.common, progress, func(p printer, progress api.Progress) {
			if progress.Enforced {
				p.linef("enforced after %s", time.Since(sent).Round(time.Millisecond))
			}
		}))
	})
}

// follow waits for a saved change to be enforced, and says what holds it up.
func (f *changing) follow(ctx context.Context, c *client.Client, revision uint64) (api.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Wait)
	defer cancel()
	last := api.Progress{Revision: revision}
	for wait := min(time.Second, f.Wait/2); ctx.Err() == nil; {
		progress, err := c.Progress(ctx, revision, wait)
		if client.OutcomeOf(err) == client.Refused {
			return last, &exitError{exitNotEnforced, "saved, but its progress cannot be read: " + err.Error()}
		}
		if err != nil {
			continue
		}
		if progress.Enforced {
			return progress, nil
		}
		if progress.Lost {
			return progress, &exitError{exitReplaced, fmt.Sprintf("lost: the roots were recovered at revision %d without it; check `wattlease status`, and make the change again", progress.ReplacedBy)}
		}
		if progress.ReplacedBy != 0 {
			return progress, &exitError{exitReplaced, fmt.Sprintf("replaced by revision %d before it took effect; `wattlease history` shows who changed what", progress.ReplacedBy)}
		}
		if progress.Forgotten {
			return progress, &exitError{exitForgotten, "saved, but whether it was enforced or replaced is no longer kept; `wattlease status` shows what holds now"}
		}
		if progress.WaitingFor != last.WaitingFor && progress.WaitingFor != "" {
			notef("waiting for %s", brief(progress.WaitingFor))
		}
		last = progress
	}
	return last, &exitError{exitNotEnforced, "saved, but not enforced yet. It goes on without this command; `wattlease status` shows what it waits for"}
}

func printPreview(p printer, saved api.Saved) {
	const shown = 15
	preview := saved.Preview
	p.linef("would %s", preview.Summary)
	if preview.CeilingW != preview.CapW {
		p.linef("the machine would then be held under %s", exact(preview.CeilingW))
	}
	if about(preview.DrawAfterW) != about(preview.DrawBeforeW) {
		p.linef("the draw would go from about %s to %s", about(preview.DrawBeforeW), about(preview.DrawAfterW))
	}
	printCircuitEffects(p, preview.Circuits, shown)
	if len(preview.Effects) == 0 {
		p.linef("no job would lose or gain power")
	} else {
		p.row("JOB", "PRIORITY", "NODES", "NOW", "AFTER", "CHANGE", "NAME")
	}
	for _, e := range preview.Effects[:min(shown, len(preview.Effects))] {
		change := fmt.Sprintf("%s (%+.0f%%)", about(e.AfterW-e.BeforeW), 100*float64(e.AfterW-e.BeforeW)/float64(max(e.BeforeW, 1)))
		p.row(cmp.Or(e.Job, "(no job)"), e.Priority, e.Nodes, about(e.BeforeW), about(e.AfterW), change, orDash(e.Name))
	}
	if more := len(preview.Effects) - shown; more > 0 {
		p.linef("and %d more; --json lists all", more)
	}
	if preview.Silent > 0 {
		p.linef("%s not answer; each is counted at its floor", text.Count(preview.Silent, "node does", "nodes do"))
	}
	p.linef("nothing was changed; to go ahead, replace --dry-run with --if-revision %d", saved.Revision)
}
