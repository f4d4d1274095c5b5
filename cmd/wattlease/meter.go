package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/meter"
	"wattlease/internal/operator/meter/meterd"
)

type meterCommands struct {
	Run   meterCommand      `cmd:"" default:"withargs" help:"Read the meters, and take what they show off the cap. The word 'run' may be left out."`
	Check meterCheckCommand `cmd:"" help:"Read each meter once, and print its watts. It changes nothing, and exits 1 if a meter cannot be believed."`
}

type meterFlags struct {
	cli.Connection
	File string `short:"f" env:"WATTLEASE_METERS" placeholder:"FILE" help:"The file of meters. The default is meters.yaml in the cluster's directory."`
}

func (f *meterFlags) load() (*meterd.File, error) {
	return meterd.Load(cmp.Or(f.File, filepath.Join(f.Cluster, meterd.FileName)))
}

type meterCommand struct{ meterFlags }

func (c *meterCommand) Run(ctx context.Context) error {
	c.Unattended = true
	roots, err := c.Client()
	if err != nil {
		return err
	}
	defer roots.Close()
	file, err := c.load()
	if err != nil {
		return err
	}
	return cli.Report(meterd.Run(ctx, file, roots, cluster.MetersCache(c.Cluster), newLog()), false)
}

type meterCheckCommand struct {
	meterFlags
	JSON bool `help:"Print one line of JSON."`
}

// doubtedMeters is how many meters a check found fault with.
type doubtedMeters int

func (n doubtedMeters) Error() string {
	return text.Count(int(n), "meter", "meters") + " cannot be believed"
}

func (doubtedMeters) ExitCode() int { return 1 }

func (c *meterCheckCommand) Run(ctx context.Context) error {
	file, err := c.load()
	if err != nil {
		return cli.Report(err, c.JSON)
	}
	var draw api.Draw
	checked := meterd.Check(ctx, file, func() api.Draw {
		if draw, err = c.draw(ctx, len(file.Circuits) > 0); err != nil {
			warn("the readings are not compared with the feed and the nodes' draw: " + err.Error())
		}
		return draw
	})
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(checked)
	} else {
		err = printChecked(checked, draw)
	}
	var doubted doubtedMeters
	for _, m := range checked {
		if m.Problem != "" {
			doubted++
		}
	}
	if doubted > 0 {
		return doubted
	}
	return err
}

func (c *meterCheckCommand) draw(ctx context.Context, circuits bool) (api.Draw, error) {
	c.Timeout, c.Unattended = cmp.Or(c.Timeout, 3*time.Second), true
	roots, err := c.Client()
	if err != nil {
		return api.Draw{}, err
	}
	defer roots.Close()
	return roots.Draw(ctx, meter.SecondsToAsk(time.Hour), circuits)
}

func printChecked(checked []*meterd.Checked, draw api.Draw) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "METER\tREADS\tNODES\tOTHER\tSTATE")
	for _, m := range checked {
		name, reads, nodes, other := m.Name, "-", "-", "-"
		if m.Feed != "" {
			name += ", feed " + m.Feed
		}
		if m.Value != nil {
			reads = fmt.Sprintf("%.6g", *m.Value)
		}
		if m.Reading != nil {
			reads = m.Reading.String()
		}
		if m.Nodes != nil {
			nodes, other = m.Nodes.Round().String(), (*m.Reading - *m.Nodes).Round().String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", name, reads, nodes, other, text.Printable(cmp.Or(m.Problem, "ok")))
	}
	if draw.Circuits != nil && slices.ContainsFunc(checked, func(m *meterd.Checked) bool { return m.Feed != "" }) {
		settings, all := meterd.FitsOneFeed(draw)
		fmt.Fprintf(table, "\nonce a feed's loss can be read, its circuit's settings fit the other within %v, and its draw within %v\n", settings, all)
	}
	return table.Flush()
}
