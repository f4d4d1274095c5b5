package main

import (
	"fmt"
	"os"

	"wattlease/internal/config/cluster"
	"wattlease/internal/root/backup"
	"wattlease/internal/root/state"
)

type newKeysCommand struct {
	clusterFlag
	Dir    string `arg:"" help:"Directory to create. It must be empty or absent."`
	Backup string `required:"" help:"A fresh backup, which says what nodes there are today." placeholder:"FILE"`
}

func (c *newKeysCommand) Run() error {
	config, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	file, err := os.ReadFile(c.Backup)
	if err != nil {
		return err
	}
	saved, err := backup.Unpack(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Backup, err)
	}
	config.Dir = c.Dir
	created, _, err := cluster.Create(*config)
	if err != nil {
		return err
	}
	names, serials := nodesAndSerials(saved.State)
	if err := created.WriteKeysWithSerials(names, serials); err != nil {
		return err
	}
	fmt.Printf("Wrote the same cluster file, with new keys for the roots, the managers and %d nodes, to %s.\n"+
		"They take effect with `wattlease restore %s --new-tokens`.\n", len(names), c.Dir, c.Backup)
	return nil
}

// nodesAndSerials returns the registered nodes, and the serial of each one's valid key. A node whose
// key is revoked has none, and so gets a first key, which the roots refuse.
func nodesAndSerials(s *state.State) (names []string, serials map[string]uint64) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			names = append(names, n.Name)
		}
	}
	for n := range s.OffNodes() {
		names = append(names, n.Name)
	}
	serials = map[string]uint64{}
	for _, name := range names {
		serials[name] = s.KeySerial(name)
	}
	for _, key := range s.UnusedKeys() {
		if key.Revoked {
			delete(serials, key.Node)
		}
	}
	return names, serials
}
