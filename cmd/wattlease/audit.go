package main

import (
	"encoding/json"
	"errors"
	"os"

	"wattlease/internal/audit"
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
	report, err := audit.Dir(c.Dir)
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
