package main

import (
	"fmt"
	"os"

	"wattlease/internal/verify/report"
)

type reportCommand struct {
	Dir string `arg:"" help:"The record of a finished run."`
}

func (c *reportCommand) Run() error {
	r, verdict, err := auditDir(c.Dir)
	if err != nil {
		return err
	}
	path, err := report.Write(c.Dir, r, verdict)
	if err == nil {
		fmt.Println(path)
	}
	return err
}

// judge prints the audit of a run that has just ended, adds the report to its
// record, and returns the verdict, which a report that cannot be written does not change.
func judge(dir string, asJSON bool) error {
	r, verdict, err := auditDir(dir)
	if err == nil {
		if _, err := report.Write(dir, r, verdict); err != nil {
			fmt.Fprintf(os.Stderr, "no report was written: %v; try `wattlease lab report`\n", err)
		}
	}
	return (&auditCommand{JSON: asJSON}).show(verdict, err)
}
