package main

import (
	"encoding/json"
	"errors"
	"os"

	"wattlease/internal/audit"
	"wattlease/internal/lab/part"
	"wattlease/internal/record"
)

func init() {
	commands = append(commands, &struct {
		Audit auditCommand `cmd:"" help:"Check a run's record against the promises, and score it. Exits 0 if they held, 1 if one broke, and 2 if it cannot be judged."`
	}{})
}

type auditCommand struct {
	Dir       string `arg:"" help:"The record's directory, as lab run --out wrote it."`
	JSON      bool   `help:"Print the report as JSON." xor:"form"`
	Breakdown bool   `help:"Also show which jobs and which seconds the misplaced energy comes from." xor:"form"`
}

func (c *auditCommand) Run() error {
	_, report, err := auditDir(c.Dir)
	return c.show(report, err)
}

// show prints a report, or why there is none, and returns the verdict.
func (c *auditCommand) show(report *audit.Report, err error) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	switch {
	case err != nil && c.JSON:
		return errors.Join(err, out.Encode(map[string]any{"ok": false, "error": err.Error()}))
	case err != nil:
		return err
	case c.JSON:
		return errors.Join(report.Err(), out.Encode(report))
	}
	report.Print(os.Stdout)
	if c.Breakdown {
		report.Analysis.PrintBreakdown(os.Stdout)
	}
	return report.Err()
}

// auditDir also takes a directory of several machines' parts of one record.
func auditDir(dir string) (*record.Record, *audit.Report, error) {
	dir, err := part.Merge(dir)
	if err != nil {
		return nil, nil, err
	}
	r, err := record.Read(dir)
	if err != nil {
		return nil, nil, err
	}
	report, err := audit.Judge(r)
	return r, report, err
}
