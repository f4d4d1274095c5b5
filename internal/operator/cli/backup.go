package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"wattlease/internal/base/durable"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/backup"
)

type backupCmd struct {
	common
	File      string `arg:"" help:"Where to write it. An existing file is replaced only by a whole, checked backup."`
	NoRecords bool   `help:"Leave out the records of ended jobs and the daily totals, which are most of the file."`
}

// contents describes a backup.
type contents struct {
	File     string    `json:"file"`
	Taken    time.Time `json:"taken"`
	Revision uint64    `json:"revision"`
	CapW     int64     `json:"cap_w"`
	Nodes    int       `json:"nodes"`
	Enclaves int       `json:"enclaves"`
	Circuits int       `json:"circuits"`
	Tokens   int       `json:"tokens"`
	History  int       `json:"history"`
	Jobs     int       `json:"job_records"`
}

func contentsOf(file string, b backup.Backup) contents {
	s := b.State
	return contents{file, b.Taken, s.Changed, int64(s.Cap), s.NodeCount() + s.OffCount(), len(s.Enclaves), len(s.Circuits), len(s.Accounts), len(s.History) + len(s.Denials), b.Jobs}
}

func printContents(p printer, c contents) {
	groups := text.Count(c.Enclaves, "enclave", "enclaves")
	if c.Circuits > 0 {
		groups += ", " + text.Count(c.Circuits, "circuit", "circuits")
	}
	p.linef("%s, taken %s at revision %d: cap %s, %d nodes, %s, %s, %s, %s", c.File, stamp(c.Taken), c.Revision, exact(c.CapW), c.Nodes,
		groups, text.Count(c.Tokens, "token", "tokens"), text.Count(c.History, "history entry", "history entries"),
		text.Count(c.Jobs, "job record", "job records"))
}

func (cmd *backupCmd) Run(ctx context.Context) error {
	return cmd.run(func(c *client.Client) error {
		target, err := regularFileAt(cmd.File)
		if err != nil {
			return err
		}
		file, err := c.Backup(ctx, !cmd.NoRecords)
		if err != nil {
			return err
		}
		b, err := backup.Unpack(file)
		if err != nil {
			return err
		}
		if err := durable.WriteFile(target, file, 0o600); err != nil {
			// The outer error names a temporary file.
			return fmt.Errorf("%s cannot be written: %w; name a file in a directory that you can write to", cmd.File, cmp.Or(errors.Unwrap(err), err))
		}
		return show(&cmd.common, contentsOf(cmd.File, b), printContents)
	})
}

// regularFileAt follows links, since a rename would replace the link and leave the old backup where it leads.
func regularFileAt(name string) (string, error) {
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return name, nil
	}
	info, err := os.Stat(name)
	if err != nil {
		return "", fmt.Errorf("%s leads to no file: %w", name, errors.Unwrap(err))
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file; name one, since a backup is checked before it replaces the last", name)
	}
	return filepath.EvalSymlinks(name)
}
