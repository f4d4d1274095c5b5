package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/limit"
	"wattlease/internal/base/power"
	"wattlease/internal/base/priority"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/apiserver"
	"wattlease/internal/operator/cli"
	"wattlease/internal/root/rootd"
)

// rootFlags say which root this machine is.
type rootFlags struct {
	ID   int    `help:"This root's place in the cluster file's list, from 1. Required." placeholder:"N"`
	Data string `help:"This root's data directory. The default is /var/lib/wattlease/root-N." env:"WATTLEASE_DATA" placeholder:"DIR"`
	Mark string `help:"The file that shows the data directory to be no old copy. The default is roots/mark-N in the cluster's directory." env:"WATTLEASE_MARK" placeholder:"FILE"`
}

// errNoID is not left to kong, since `restore --dry-run` needs no id, and a bare
// `wattlease root` is most often meant as `root list`.
var errNoID = errors.New("say which root this machine is with --id N; `wattlease root list` shows the roots")

func (f rootFlags) dataDir() string {
	if f.Data == "" {
		return fmt.Sprintf("/var/lib/wattlease/root-%d", f.ID)
	}
	return f.Data
}

// serve runs the root until ctx ends, or with exit, until the cluster has been created.
func (f rootFlags) serve(ctx context.Context, clusterDir string, config rootd.Config, exit bool) (err error) {
	if f.ID == 0 {
		return errNoID
	}
	config.ID, config.DataDir, config.Handler = f.ID, f.dataDir(), apiserver.Handler
	config.Mark, config.Ticket, config.Log, config.MustCreate = f.Mark, rootd.TicketPath(config.DataDir), newLog(), exit
	if config.Cluster, err = cluster.Load(clusterDir); err != nil {
		return err
	}
	if exit && config.Backup == nil && !config.AcceptLoss && config.Cluster.Created() {
		return fmt.Errorf("%s says that the cluster was created before, so nothing was done; start the root without --create", config.Cluster.CreatedFile())
	}
	priority.Raise(priority.Root)
	server, err := rootd.Start(config)
	if err != nil {
		return err
	}
	config.Log.Info("root started", "id", f.ID, "address", config.Cluster.Roots[f.ID-1], "data", config.DataDir)
	go limit.SpaceCollections(ctx)
	if exit {
		return errors.Join(awaitCreation(ctx, server, clusterDir), server.Close())
	}
	return server.Wait(ctx)
}

// awaitCreation waits for the other roots too. If a majority left as soon as they had the
// cluster, the rest would have no leader to get it from, and would wait for ever.
func awaitCreation(ctx context.Context, server *rootd.Server, clusterDir string) error {
	roots, err := (&cli.Connection{Cluster: clusterDir, Anonymous: true}).Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	for !server.Created() || !roots.AllCreated(ctx) {
		select {
		case <-ctx.Done():
			return errors.New("stopped before every root had the cluster")
		case <-server.Context().Done():
			return nil // Close returns the cause
		case <-time.After(100 * time.Millisecond):
		}
	}
	server.Log().Info("the cluster is saved; now start this root as usual")
	return nil
}

type rootCommand struct {
	clusterFlag
	rootFlags
	Create     bool        `help:"Make a new cluster from the cluster file. It does nothing unless every root is empty and has it."`
	Exit       bool        `help:"With --create: exit once every root has the cluster, instead of serving it."`
	Without    []int       `help:"If restarted roots wait for these roots, go on without them. It is your word that no running root's machine was rolled back. Give it to one root, for one start." placeholder:"N"`
	AcceptLoss bool        `help:"After most roots' disks are lost, go on from the longest log, which may lack saved changes, as if it were a backup. Give it to one root, for one start. If no disk is left, give it with --create to every root."`
	Cap        power.Watts `help:"Today's cap, for --create or --accept-loss; after a loss it is also the new feed. Without it, every node stays at its floor until 'cap set'." placeholder:"POWER"`
}

func (c *rootCommand) Run(ctx context.Context) error {
	if c.Cap != 0 && !c.AcceptLoss && !c.Create {
		return errors.New("--cap is only for --accept-loss and --create; `wattlease cap set` changes the cap")
	}
	if c.Exit && !c.Create {
		return errors.New("--exit is only for --create and `wattlease restore`")
	}
	return c.serve(ctx, c.Cluster, rootd.Config{Create: c.Create, Without: c.Without, AcceptLoss: c.AcceptLoss, Cap: c.Cap, ClockError: clockError}, c.Exit)
}

// clockError is set only by tests, which cannot give one process a wall clock of its own.
var clockError time.Duration

type restoreCommand struct {
	clusterFlag
	rootFlags
	cli.Restore
	Exit bool `help:"Exit once every root has the restored cluster, instead of serving it."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	backup, err := c.Open()
	if err != nil {
		return cli.Report(err, c.JSON)
	}
	config := rootd.Config{Create: true, Backup: backup.Snapshot, Records: backup.Records(), Cap: c.Cap, NewTokens: c.NewTokens, Rehearse: c.Rehearse}
	if !c.DryRun {
		return c.serve(ctx, c.Cluster, config, c.Exit)
	}
	// A machine that is no root's can check only the file.
	if config.Cluster, err = cluster.Load(c.Cluster); err == nil && config.Cluster.HasRootKeys() {
		return cli.Report(config.CheckCreation(), c.JSON)
	}
	return nil
}

type replaceCommand struct {
	rootFlags
	cli.RootReplace
}

func (c *replaceCommand) Run(ctx context.Context) error {
	if c.ID == 0 {
		return errNoID
	}
	return c.Replace(ctx, c.ID, c.dataDir())
}
