package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/workload"
)

type importCommand struct {
	File         string        `arg:"" help:"The log or the power CSV."`
	From         string        `placeholder:"WHEN" help:"Where the window starts: a date such as 2022-03-01T08:00, or a time since the file's start such as 36h. Default: where most jobs start."`
	Window       time.Duration `placeholder:"24h" help:"How much of the file to play. Default: 24h of a log, 1m of a power CSV, or what --speed-up plays in a minute."`
	SpeedUp      float64       `placeholder:"N" help:"How many times faster to play it. Default: so that the run takes a minute at most."`
	Shape        string        `placeholder:"CSV" help:"Measured power for a log's jobs to follow. Default: steady power."`
	PowerColumn  string        `placeholder:"NAME" help:"The CSV's column with a whole node's power, if its name does not say so."`
	NodeColumn   string        `placeholder:"NAME" help:"The CSV's column that says which node a reading is from, if its name does not say so."`
	TimeUnit     string        `placeholder:"UNIT" enum:",days,h,min,s,ms,us,ns" default:"" help:"The unit of the CSV's times, if its header does not say: days, h, min, s, ms, us or ns."`
	CoresPerNode int           `placeholder:"N" help:"How many of the log's processors make a node, if it does not say."`
	Nodes        int           `placeholder:"N" help:"Scale the jobs to a machine of this size."`
	Cap          power.Watts   `placeholder:"POWER" help:"The cap. Default: one that the jobs' mean demand just exceeds."`
	Device       string        `placeholder:"DEVICE" default:"ideal" help:"Every node's power hardware: ideal, inband, bmc, or fields such as write=20ms,settle=100ms."`
	Priority     []string      `placeholder:"PARTITION=high|low" help:"The priority of a partition's jobs."`
}

// partitionPriorities reads pairs such as urgent=high.
func partitionPriorities(pairs []string) (map[string]power.Priority, error) {
	priorities := map[string]power.Priority{}
	for _, pair := range pairs {
		partition, name, found := strings.Cut(pair, "=")
		if !found {
			return nil, fmt.Errorf("%.40q is not a partition with its priority, such as urgent=high", pair)
		}
		priority, err := power.ParsePriority(name)
		if err != nil {
			return nil, err
		}
		if earlier, seen := priorities[partition]; seen && earlier != priority {
			return nil, fmt.Errorf("the partition %.40q is both %v and %v; name it once", partition, earlier, priority)
		}
		priorities[partition] = priority
	}
	return priorities, nil
}

func (c *importCommand) Run() error {
	device, err := datasheet.Parse(c.Device)
	if err != nil {
		return fmt.Errorf("--device: %w", err)
	}
	priorities, err := partitionPriorities(c.Priority)
	if err != nil {
		return fmt.Errorf("--priority: %w", err)
	}
	hints := workload.Hints{PowerColumn: c.PowerColumn, NodeColumn: c.NodeColumn, TimeUnit: c.TimeUnit, CoresPerNode: c.CoresPerNode}
	file, err := workload.Load(c.File, hints)
	if err != nil {
		return err
	}
	options := workload.Options{
		Name: strings.TrimSuffix(filepath.Base(c.File), filepath.Ext(c.File)),
		From: c.From, Window: c.Window, SpeedUp: c.SpeedUp, Nodes: c.Nodes, Cap: c.Cap, Priorities: priorities,
		Device: device,
	}
	if c.Shape != "" {
		traced, err := workload.Load(c.Shape, hints)
		if err != nil {
			return err
		}
		if traced.Shape == nil {
			return errors.New("--shape takes a power CSV, and that file is a log of jobs")
		}
		options.Shape, file.Notes = traced.Shape, append(file.Notes, traced.Notes...)
	}
	imported, notes, err := workload.Import(file, options)
	if err != nil {
		return err
	}
	for _, note := range notes {
		fmt.Fprintln(os.Stderr, note)
	}
	return printScenario(imported, "choose a shorter --window")
}
