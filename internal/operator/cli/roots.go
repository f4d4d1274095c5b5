package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// RootList is the command that lists the root replicas.
type RootList struct{ common }

// Run asks every root what it is, so it works without a quorum.
func (cmd *RootList) Run(ctx context.Context) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		roots := c.Roots(ctx, cmd.Timeout)
		defer cmd.advise(roots)
		return show(&cmd.common, roots, printRoots)
	})
}

// advise follows a command's output with what another number of roots would gain.
func (f *common) advise(roots []api.Root) {
	if advice := adviceOn(roots); advice != "" && !f.JSON {
		notef("note: %s", advice)
	}
}

// adviceOn goes by the number of roots that the changes under way will leave.
func adviceOn(roots []api.Root) string {
	staying := slices.DeleteFunc(slices.Clone(roots), func(r api.Root) bool { return r.Change == api.RootLeaving })
	return cluster.AdviceOnRoots(len(staying))
}

func printRoots(p printer, roots []api.Root) {
	p.row("ROOT", "ADDRESS", "STATE", "NOTE")
	missing, needed := false, false
	for _, root := range roots {
		p.row(root.ID, root.Address, root.State, orDash(strings.Trim(root.Change+"; "+root.Note, "; ")))
		missing = missing || root.State == api.RootMissing && root.Note != client.Untrusted && (!root.NonVoter || root.Change != "")
		needed = needed || root.State == api.RootLeader && !api.MajorityWithout(roots, root.ID)
	}
	if needed {
		p.linef("do not stop or reboot a root that counts: the rest are no majority, so all leases would run out")
	}
	if missing {
		p.linef("start each missing root again; if its disk or machine is lost, see `wattlease root replace --help`")
	}
}

// RootCanStop is the command that says whether the other roots can do without one.
type RootCanStop struct {
	common
	ID int `arg:"" name:"N" help:"The root's number."`
}

// Help is kong's longer description.
func (*RootCanStop) Help() string {
	return `It exits with 0 if a majority would go on without that root, with 1 if not, and with 3 if no root answers. It reserves nothing, so stop one root at a time, and ask again before the next.`
}

type stopVerdict struct {
	Root    int  `json:"root"`
	CanStop bool `json:"can_stop"`
}

// Run asks every root, since one of them may have lost touch with another.
func (cmd *RootCanStop) Run(ctx context.Context) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		if err := canStopAfter(func() []client.Probe { return c.ProbeRoots(ctx, cmd.Timeout) }, cmd.ID); err != nil {
			return err
		}
		return show(&cmd.common, stopVerdict{cmd.ID, true}, func(p printer, v stopVerdict) {
			p.linef("root %d may be stopped or rebooted now: the others are a majority", v.Root)
		})
	})
}

// canStopAfter asks again if another root has not answered. The rest answered before that wait, when they may not have missed it yet.
func canStopAfter(probe func() []client.Probe, id int) error {
	probes := probe()
	err := canStop(probes, id)
	if err == nil && slices.ContainsFunc(probes, func(p client.Probe) bool { return p.Root.ID != id && p.Health.Root == 0 }) {
		return canStop(probe(), id)
	}
	return err
}

// canStop wants some root to be ready, and each that is to agree.
func canStop(probes []client.Probe, id int) error {
	if !slices.ContainsFunc(probes, func(p client.Probe) bool { return p.Root.ID == id }) {
		return fmt.Errorf("there is no root %d; `wattlease root list` shows the roots", id)
	}
	answered, ready := false, false
	for _, probe := range probes {
		health := probe.Health
		answered, ready = answered || health.Root != 0, ready || health.Ready
		if health.Ready && !health.CanSpare(id) {
			absent := describeAbsent(health.Roots, id)
			return &exitError{exitRefused, fmt.Sprintf("do not stop or reboot root %d: the others are no majority, since %s; after a reboot, leases would stop until %s",
				id, strings.Join(absent, " and "), endOfOutage(health.Roots, len(absent)))}
		}
	}
	switch {
	case !answered:
		return &exitError{exitNoAnswer, "no root answers; `wattlease root list` says why"}
	case !ready:
		return &exitError{exitRefused, fmt.Sprintf("do not stop or reboot root %d: no majority works now; `wattlease root list` says why", id)}
	}
	return nil
}

// endOfOutage says what a rebooted root waits for, if there is no leader to admit it.
func endOfOutage(roots []api.Root, absent int) string {
	isChanging := slices.ContainsFunc(roots, func(r api.Root) bool { return r.Change != "" })
	switch {
	case isChanging || len(roots) != 4 && len(roots) != 6:
		return "all roots are back"
	case absent == 1:
		return "it is back"
	default:
		return "all roots but one are back"
	}
}

// describeAbsent names the other roots that do not count.
func describeAbsent(roots []api.Root, id int) (absent []string) {
	for _, root := range roots {
		switch {
		case root.ID == id || root.Counts():
		case root.DiskStalled:
			absent = append(absent, fmt.Sprintf("root %d cannot write its disk", root.ID))
		default:
			absent = append(absent, fmt.Sprintf("root %d is %s", root.ID, root.State))
		}
	}
	return absent
}
