// Package cli holds the commands that operators run against a cluster.
package cli

import (
	"context"
	"os"

	"wattlease/internal/operator/client"
)

// Commands is the grammar of the operators' commands, for kong.
type Commands struct {
	Status  statusCmd  `cmd:"" group:"Operating" help:"Show the cap, the draw, what is not yet enforced and what is wrong."`
	Cap     capCmd     `cmd:"" group:"Operating" help:"Show or change the machine's power cap."`
	Limit   limitCmd   `cmd:"" group:"Operating" help:"Show, add, change or remove named limits on the machine or a circuit, which come and go by themselves."`
	Load    loadCmd    `cmd:"" group:"Operating" help:"Show or set other loads on the feed, which are taken off the cap."`
	Ramp    rampCmd    `cmd:"" group:"Operating" help:"Show or bound how fast the machine's draw may rise."`
	Feed    feedCmd    `cmd:"" group:"Operating" help:"Show or change what the building delivers, which no cap may pass."`
	Circuit circuitCmd `cmd:"" group:"Operating" help:"Show or change the limits of racks, rows and other fixed sets of nodes."`
	Why     whyCmd     `cmd:"" group:"Operating" help:"Say what slows a job or limits a node now, or what slowed a job that has ended."`
	Floor   floorCmd   `cmd:"" group:"Operating" help:"Show or change the power that nodes are sure to get."`
	Node    nodeCmd    `cmd:"" group:"Operating" help:"Run a node's agent, or list, add, change, move, switch and remove nodes."`
	Enclave enclaveCmd `cmd:"" group:"Operating" help:"List, create, split, merge and end enclaves."`
	Job     jobCmd     `cmd:"" group:"Operating" help:"List jobs, show what one got, change a priority, or announce a start or an end."`
	Usage   usageCmd   `cmd:"" group:"Operating" help:"Sum the energy of ended jobs by account, user or partition, as for a month's bill."`
	Power   powerCmd   `cmd:"" group:"Operating" help:"Show what the machine drew, and its ceiling, at any time in the last 13 months."`
	History historyCmd `cmd:"" group:"Operating" help:"Show who changed what, when and why."`
	Login   loginCmd   `cmd:"" group:"Operating" help:"Sign in as yourself, at your organisation's identity provider."`
	Logout  logoutCmd  `cmd:"" group:"Operating" help:"End the session that login began."`
	Token   tokenCmd   `cmd:"" group:"Operating" help:"List, create and revoke tokens."`
	Backup  backupCmd  `cmd:"" group:"Operating" help:"Save the cluster's state to a file."`
	Confirm confirmCmd `cmd:"" group:"Operating" help:"After a restore or an accepted loss, show what the roots will trust, and confirm it."`
}

// common holds the flags of every command that calls the API.
type common struct {
	Connection
	JSON bool `help:"Print one line of JSON."`
}

// run connects, calls do, and gives its error an exit code.
func (f *common) run(do func(*client.Client) error) error {
	c, err := f.Client()
	if err != nil {
		return Report(err, f.JSON)
	}
	defer c.Close()
	return ReportAfter(c, do(c), f.JSON)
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
