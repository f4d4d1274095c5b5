package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// HallCommands are those for a site.
type HallCommands struct {
	List    hallListCmd    `cmd:"" default:"withargs" help:"Show each hall's base, loan and draw."`
	Add     hallAddCmd     `cmd:"" help:"Reserve a base for a new hall."`
	Ticket  hallTicketCmd  `cmd:"" help:"Print the secret with which a cluster joins as that hall."`
	Base    hallBaseCmd    `cmd:"" help:"Change the power that a hall is sure of, even when it is cut off."`
	Minimum hallMinimumCmd `cmd:"" help:"Change the power that a hall gets first. Unlike a base, others may use it while the hall does not."`
	Remove  hallRemoveCmd  `cmd:"" help:"Free the base of a hall that has left, and end its ticket."`
}

type hallListCmd struct{ common }

func (cmd *hallListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, func(c *client.Client, ctx context.Context) ([]api.Hall, error) {
		status, err := c.Status(ctx)
		if err == nil && !status.IsSite {
			err = &api.Problem{Code: api.CodeInvalid, Message: "this cluster is not a site; name the site's directory with --cluster"}
		}
		return append([]api.Hall{}, status.Halls...), err
	}, printHalls)
}

func printHalls(p printer, halls []api.Hall) {
	p.row("HALL", "STATE", "BASE", "LOAN", "DRAW", "WANTED", "NODES", "THROTTLED", "JOBS")
	for _, h := range halls {
		if h.State == api.HallSilent || h.State == api.HallOutside {
			p.row(h.Name, h.State, exact(h.BaseW), about(h.HeldW), "-", "-", "-", "-", "-")
		} else {
			p.row(h.Name, h.State, exact(h.BaseW), about(h.HeldW), drawOf(h.Usage), about(h.WantW), h.Nodes, h.Throttled, h.Jobs)
		}
	}
	for _, h := range halls {
		if h.MinimumW > 0 {
			p.linef("%s has a minimum of %s.", h.Name, exact(h.MinimumW))
		}
	}
}

func describeSite(s *api.Site) string {
	if s.BaseW == 0 {
		return fmt.Sprintf("hall %s, %s", s.Hall, s.State)
	}
	return fmt.Sprintf("hall %s, %s; a base of %s and a loan of %s", s.Hall, s.State, exact(s.BaseW), about(s.LoanW))
}

type hallBaseCmd struct {
	changing
	Name string   `arg:""`
	Base []string `arg:"" help:"Such as 9MW. It must fit the hall's floors, and all bases must fit the site's cap."`
}

func (cmd *hallBaseCmd) send(ctx context.Context, send sender[api.SetBase]) error {
	return applyPower(ctx, &cmd.changing, cmd.Base, send, func(watts int64) api.SetBase {
		return api.SetBase{Change: cmd.change(), Name: cmd.Name, BaseW: watts}
	})
}

func (cmd *hallBaseCmd) Run(ctx context.Context) error {
	return cmd.send(ctx, (*client.Client).SetBase)
}

type hallMinimumCmd struct {
	changing
	Name    string   `arg:""`
	Minimum []string `arg:"" help:"Such as 11MW, which includes its base. 'none' ends it."`
}

func (cmd *hallMinimumCmd) Run(ctx context.Context) error {
	request := func(watts int64) api.SetMinimum {
		return api.SetMinimum{Change: cmd.change(), Name: cmd.Name, MinimumW: watts}
	}
	if slices.Equal(cmd.Minimum, []string{"none"}) {
		return apply(ctx, &cmd.changing, (*client.Client).SetMinimum, request(0))
	}
	return applyPower(ctx, &cmd.changing, cmd.Minimum, (*client.Client).SetMinimum, request)
}

type hallAddCmd struct{ hallBaseCmd }

func (cmd *hallAddCmd) Run(ctx context.Context) error { return cmd.send(ctx, (*client.Client).AddHall) }

type hallTicketCmd struct {
	common
	Name string `arg:""`
}

func (cmd *hallTicketCmd) Run(ctx context.Context) error {
	keepOutputPrivate()
	return cmd.run(func(c *client.Client) error {
		ticket, err := c.Ticket(ctx, cmd.Name)
		if err != nil {
			return err
		}
		return printJSON(os.Stdout, ticket)
	})
}

type hallRemoveCmd struct {
	changing
	Name  string `arg:""`
	Force bool   `help:"Remove a hall that has not left, on your word that it draws nothing from the site's feed."`

	NoLoan bool `help:"With --force, for a hall whose nodes all keep their settings: your word that it has no power, or was forced to leave."`
}

func (cmd *hallRemoveCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).RemoveHall, api.RemoveHall{Change: cmd.change(), Name: cmd.Name, Force: cmd.Force, NoLoan: cmd.NoLoan})
}

// SiteJoin makes a cluster a hall.
type SiteJoin struct {
	changing
	Ticket string `arg:"" help:"The file that 'hall ticket' wrote at the site, or - for standard input."`
}

// Run is called by kong.
func (cmd *SiteJoin) Run(ctx context.Context) error {
	request := api.JoinSite{Change: cmd.change()}
	path := cmd.Ticket
	if path == "-" {
		path = os.Stdin.Name()
	}
	data, err := text.Read(path)
	if err == nil && (json.Unmarshal(data, &request.Ticket) != nil || request.Ticket.Key == "") {
		err = fmt.Errorf("%s holds no ticket; `wattlease hall ticket NAME` prints one at the site", path)
	}
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return apply(ctx, &cmd.changing, (*client.Client).JoinSite, request)
}

// SiteLeave takes a hall out of its site.
type SiteLeave struct {
	changing
	Force bool `help:"Do not wait for the site to hear of it. The site's operator must then remove the hall by force too."`
}

// Run is called by kong.
func (cmd *SiteLeave) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).LeaveSite, api.LeaveSite{Change: cmd.change(), Force: cmd.Force})
}
