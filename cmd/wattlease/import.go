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
	File    string        `arg:"" help:"The log or the power CSV."`
	From    string        `placeholder:"WHEN" help:"Where the window starts: a date such as 2022-03-01T08:00, or a time since the file's start such as 36h. Default: where most jobs start."`
	Window  time.Duration `placeholder:"24h" help:"How much of the file to play. Default: 24h of a log, 1m of a power CSV, or what --speed-up plays in a minute."`
	SpeedUp float64       `placeholder:"N" help:"How many times faster to play it. Default: so that the run takes a minute at most."`
	Nodes   int           `placeholder:"N" help:"Scale the jobs to a machine of this size."`
	Cap     power.Watts   `placeholder:"POWER" help:"The cap. Default: one that the jobs' mean demand just exceeds."`
	Device  string        `placeholder:"DEVICE" default:"ideal" help:"Every node's power hardware: ideal, inband, bmc, gpu, redfish, or fields such as write=20ms,settle=100ms."`
	logFlags
}

// logFlags say how to read a log of jobs, and the power that goes with it.
type logFlags struct {
	Shape        string   `placeholder:"CSV" help:"Measured power for a log's jobs to follow. Default: steady power."`
	PowerColumn  string   `placeholder:"NAME" help:"The CSV's column with a whole node's power, if its name does not say so."`
	NodeColumn   string   `placeholder:"NAME" help:"The CSV's column that says which node a reading is from, if its name does not say so."`
	TimeUnit     string   `placeholder:"UNIT" enum:",days,h,min,s,ms,us,ns" default:"" help:"The unit of the CSV's times, if its header does not say: days, h, min, s, ms, us or ns."`
	CoresPerNode int      `placeholder:"N" help:"How many of the log's processors make a node, if it does not say."`
	Priority     []string `placeholder:"PARTITION=high|low" help:"The priority of a partition's jobs."`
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

// loadedLog is a file, and what the flags add to it.
type loadedLog struct {
	file       workload.File
	shape      *workload.Shape
	priorities map[string]power.Priority
}

// load looks for --power-column in the shape if there is one, and otherwise in the file.
func (f *logFlags) load(path string, forQueue bool) (log loadedLog, err error) {
	if log.priorities, err = partitionPriorities(f.Priority); err != nil {
		return log, fmt.Errorf("--priority: %w", err)
	}
	hints := workload.Hints{PowerColumn: f.PowerColumn, NodeColumn: f.NodeColumn, TimeUnit: f.TimeUnit, CoresPerNode: f.CoresPerNode, ForQueue: forQueue}
	var traced workload.File
	if f.Shape != "" {
		if traced, err = workload.Load(f.Shape, hints); err != nil {
			return log, err
		}
		if traced.Shape == nil {
			return log, errors.New("--shape takes a power CSV, and that file is a log of jobs")
		}
		hints.PowerColumn = ""
	}
	log.file, err = workload.Load(path, hints)
	log.shape, log.file.Notes = traced.Shape, append(log.file.Notes, traced.Notes...)
	return log, err
}

func (c *importCommand) Run() error {
	device, err := datasheet.Parse(c.Device)
	if err != nil {
		return fmt.Errorf("--device: %w", err)
	}
	log, err := c.load(c.File, false)
	if err != nil {
		return err
	}
	imported, notes, err := workload.Import(log.file, workload.Options{
		Name: strings.TrimSuffix(filepath.Base(c.File), filepath.Ext(c.File)),
		From: c.From, Window: c.Window, SpeedUp: c.SpeedUp, Nodes: c.Nodes, Cap: c.Cap, Priorities: log.priorities,
		Device: device, Shape: log.shape,
	})
	if err != nil {
		return err
	}
	for _, note := range notes {
		fmt.Fprintln(os.Stderr, note)
	}
	return printScenario(imported, "choose a shorter --window")
}
