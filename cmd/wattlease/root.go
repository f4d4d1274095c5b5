package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"wattlease/internal/apiserver"
	"wattlease/internal/backup"
	"wattlease/internal/cluster"
	"wattlease/internal/rootd"
)

// rootCommands holds the subcommands of `root`. Other files add to its Plugins.
var rootCommands rootGroup

type rootGroup struct {
	Run rootCommand `cmd:"" default:"withargs" help:"Run one root. The word 'run' may be left out."`
	kong.Plugins
}

func init() {
	commands = append(commands, &struct {
		Root *rootGroup `cmd:"" help:"Run, list and replace the roots, which hold the cap and lease it out."`
	}{&rootCommands})
}

type rootCommand struct {
	clusterFlag
	ID      int    `required:"" help:"This root's place in the cluster file's list, from 1." placeholder:"N"`
	Data    string `help:"This root's data directory. The default is /var/lib/wattlease/root-N." env:"WATTLEASE_DATA" placeholder:"DIR"`
	Create  bool   `help:"Make a new cluster from the cluster file. It does nothing unless every root is empty and has it."`
	Restore string `help:"As --create, but from a backup. Give every root the same one." type:"existingfile" placeholder:"FILE"`
	Without []int  `help:"After a power cut, go on without these roots. Give it to one root, for one start." placeholder:"N"`
}

func (c *rootCommand) Run(ctx context.Context) (err error) {
	config := rootd.Config{
		ID: c.ID, DataDir: c.Data, Create: c.Create || c.Restore != "", Without: c.Without, Handler: apiserver.Handler,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if config.DataDir == "" {
		config.DataDir = fmt.Sprintf("/var/lib/wattlease/root-%d", c.ID)
	}
	if config.Cluster, err = cluster.Load(c.Cluster); err != nil {
		return err
	}
	if c.Restore != "" {
		if config.Backup, err = readBackup(c.Restore); err != nil {
			return fmt.Errorf("%s: %w", c.Restore, err)
		}
	}
	server, err := rootd.Start(config)
	if err != nil {
		return err
	}
	config.Log.Info("root started", "id", c.ID, "address", config.Cluster.Roots[c.ID-1], "data", config.DataDir)
	select {
	case <-ctx.Done():
	case <-server.Context().Done():
	}
	return server.Close()
}

func readBackup(path string) (snapshot []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := backup.Unpack(file)
	if err != nil {
		return nil, err
	}
	return content.State.Snapshot()(), nil
}
