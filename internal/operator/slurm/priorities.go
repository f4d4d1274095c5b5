package slurm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// Priorities gives a job the priority and the range of its QOS, or else of its partition, or else normal and none.
// It is in lockstep if either says so, since that describes the job and is no privilege.
type Priorities struct{ partitions, qos scheduler.Classes }

const (
	partitionsFile = "partitions.yaml"
	qosFile        = "qos.yaml"
)

// LoadPriorities reads both files in a cluster's directory. One that is missing, or has a mistake, names nothing.
func LoadPriorities(dir string) (Priorities, error) {
	partitions, partitionsErr := scheduler.LoadClasses(filepath.Join(dir, partitionsFile), "partition")
	qos, qosErr := scheduler.LoadClasses(filepath.Join(dir, qosFile), "QOS")
	return Priorities{partitions, qos}, errors.Join(partitionsErr, qosErr)
}

func (p Priorities) of(owner api.JobOwner) scheduler.Class {
	ofPartition := p.partitions[owner.Partition]
	c, named := p.qos[owner.QOS]
	if !named {
		return ofPartition
	}
	c.Lockstep = c.Lockstep || ofPartition.Lockstep
	return c
}

// Check warns of the names that Slurm does not know, since the jobs that they were meant for miss their priority.
func (p Priorities) Check(ctx context.Context) []string {
	var ofQOSs []string
	var asking sync.WaitGroup
	asking.Go(func() {
		ofQOSs = checkNames(ctx, p.qos, qosFile, "sacctmgr", "--noheader", "--parsable2", "show", "qos", "format=name")
	})
	ofPartitions := checkNames(ctx, p.partitions, partitionsFile, "sinfo", "--all", "--local", "--noheader", "--format=%R")
	asking.Wait()
	return append(ofPartitions, ofQOSs...)
}

func checkNames(ctx context.Context, c scheduler.Classes, file string, args ...string) (warnings []string) {
	if len(c) == 0 {
		return nil
	}
	var known []string
	err := command{args: args}.read(ctx, func(line string) error {
		known = append(known, strings.Fields(line)...)
		return nil
	})
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("the names in %s are not checked: %v", file, err))
	}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		switch {
		case strings.Contains(name, "*"):
			warnings = append(warnings, fmt.Sprintf("%s names %q, which matches no job: there are no patterns, and sinfo's * only marks the default partition", file, name))
		case err == nil && !slices.Contains(known, name):
			warnings = append(warnings, fmt.Sprintf("%s names %q, which `%s` does not list", file, name, args[0]))
		}
	}
	return warnings
}
