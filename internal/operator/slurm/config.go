package slurm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// readConfig returns some of slurmctld's settings. It stops scontrol as soon as it has them, because
// scontrol goes on to ping every controller, and waits long for a backup that hangs.
func readConfig(ctx context.Context, names ...string) (map[string]string, error) {
	settings := map[string]string{}
	err := command{args: []string{"scontrol", "show", "config"}, unbuffered: true}.read(ctx, func(line string) error {
		name, value, _ := strings.Cut(line, "=")
		if name = strings.TrimSpace(name); slices.Contains(names, name) {
			settings[name] = strings.TrimSpace(value)
		}
		if len(settings) == len(names) {
			return errEnough
		}
		return nil
	})
	return settings, err
}

// checkPrivacy fails if squeue would hide other users' jobs from this one, as it does without a word.
func checkPrivacy(ctx context.Context, uid int) error {
	if uid == 0 {
		return nil
	}
	config, err := readConfig(ctx, "PrivateData", "SlurmUser")
	if err != nil {
		return fmt.Errorf("scontrol failed, so no job was changed: %w", err)
	}
	if !slices.Contains(strings.Split(config["PrivateData"], ","), "jobs") || strings.HasSuffix(config["SlurmUser"], fmt.Sprintf("(%d)", uid)) {
		return nil
	}
	return errors.New("with PrivateData=jobs, squeue hides jobs from this user, so no job was changed; run this as SlurmUser or root")
}
