package cli

import (
	"bytes"
	"context"
	"time"

	"github.com/google/renameio/v2"

	"wattlease/internal/backup"
	"wattlease/internal/client"
)

type backupCmd struct {
	common
	File string `arg:"" help:"Where to write it. An existing file is replaced only by a whole, checked backup."`
}

// contents describes a backup.
type contents struct {
	File     string    `json:"file"`
	Taken    time.Time `json:"taken"`
	Revision uint64    `json:"revision"`
	CapW     int64     `json:"cap_w"`
	Nodes    int       `json:"nodes"`
	Enclaves int       `json:"enclaves"`
	Tokens   int       `json:"tokens"`
	History  int       `json:"history"`
}

func contentsOf(file string, b backup.Backup) contents {
	s := b.State
	return contents{file, b.Taken, s.Changed, int64(s.Cap), s.NodeCount(), len(s.Enclaves), len(s.Accounts), len(s.History) + len(s.Denials)}
}

func printContents(p printer, c contents) {
	p.linef("%s, taken %s at revision %d: cap %s, %d nodes, %d enclaves, %d tokens, %d history entries",
		c.File, stamp(c.Taken), c.Revision, exact(c.CapW), c.Nodes, c.Enclaves, c.Tokens, c.History)
}

func (cmd *backupCmd) Run(ctx context.Context) error {
	return cmd.run(func(c *client.Client) error {
		file, err := c.Backup(ctx)
		if err != nil {
			return err
		}
		b, err := backup.Unpack(bytes.NewReader(file))
		if err != nil {
			return err
		}
		if err := renameio.WriteFile(cmd.File, file, 0o600); err != nil {
			return err
		}
		return show(&cmd.common, contentsOf(cmd.File, b), printContents)
	})
}
