package main

import (
	"fmt"

	"wattlease/internal/audit"
	"wattlease/internal/lab/part"
	"wattlease/internal/record"
	"wattlease/internal/report"
)

type reportCommand struct {
	Dir string `arg:"" help:"The record of a finished run."`
}

func init() {
	labCommands = append(labCommands, &struct {
		Report reportCommand `cmd:"" help:"Write a run's plots, promises, scores and jobs to report.html in its record."`
	}{})
}

func (c *reportCommand) Run() error {
	_, path, err := writeReport(c.Dir)
	if err == nil {
		fmt.Println(path)
	}
	return err
}

// writeReport audits the record in dir, or the parts of one, and adds its report.
func writeReport(dir string) (verdict *audit.Report, path string, err error) {
	if dir, err = part.Merge(dir); err != nil {
		return nil, "", err
	}
	r, err := record.Read(dir)
	if err != nil {
		return nil, "", err
	}
	if verdict, err = audit.Judge(r); err != nil {
		return nil, "", err
	}
	path, err = report.Write(dir, r, verdict)
	return verdict, path, err
}
