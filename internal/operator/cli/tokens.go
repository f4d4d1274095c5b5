package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type tokenCmd struct {
	List    tokenListCmd    `cmd:"" default:"withargs" help:"Show the tokens' names and roles."`
	Create  tokenCreateCmd  `cmd:"" help:"Make a token and print it, this once."`
	Revoke  tokenRevokeCmd  `cmd:"" help:"End a token at once, on every root."`
	Confirm tokenConfirmCmd `cmd:"" hidden:"" help:"Confirm only the tokens after a recovery. 'wattlease confirm' does it all."`
	Whoami  whoamiCmd       `cmd:"" help:"Show the name and role of your own token."`
}

type tokenListCmd struct{ common }

func (cmd *tokenListCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).Tokens, printAccounts)
}

type whoamiCmd struct{ common }

func (cmd *whoamiCmd) Run(ctx context.Context) error {
	return query(ctx, &cmd.common, (*client.Client).WhoAmI, func(p printer, a api.Account) { printAccounts(p, []api.Account{a}) })
}

func printAccounts(p printer, accounts []api.Account) {
	p.row("NAME", "ROLE", "CREATED", "EXPIRES")
	for _, a := range accounts {
		if a.InDoubt {
			a.Role += " (unconfirmed)"
		}
		p.row(a.Name, a.Role, stamp(a.Created), stamp(a.Expires))
	}
}

type tokenCreateCmd struct {
	changing
	Name string `arg:"" help:"Whose it is; the history shows this name."`
	Role string `required:"" enum:"viewer,scheduler,power,meter,grid,operator,admin" help:"What it may do: viewer reads, scheduler announces jobs, power switches nodes off and on, meter reports other loads, grid keeps limits of its own, operator changes all but the feed, tokens, keys and roots, and admin does everything."`

	Expires *string `placeholder:"TIME" help:"When it stops working: 12h, 90d, 'tomorrow 14:00' or 2027-06-30 (as that day begins). Never by default."`
}

type createdToken struct {
	api.Account
	Token    string `json:"token"`
	Revision uint64 `json:"revision"`
}

// Run prints nothing but the token on standard output, so that it can go to a file.
func (cmd *tokenCreateCmd) Run(ctx context.Context) error {
	token, hash := cluster.NewToken()
	request := api.CreateToken{Change: cmd.change(), Name: cmd.Name, Role: cmd.Role, SHA256: hex.EncodeToString(hash[:])}
	if cmd.Expires != nil {
		expires, err := calendar.ParseFuture(*cmd.Expires, time.Now())
		if err != nil {
			return Report(err, cmd.JSON)
		}
		request.Expires = expires.UTC().Truncate(time.Millisecond)
	}
	if cmd.DryRun {
		return apply(ctx, &cmd.changing, (*client.Client).CreateToken, request)
	}
	return cmd.run(func(c *client.Client) error {
		saved, err := c.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		return show(&cmd.common, createdToken{api.Account{Name: cmd.Name, Role: cmd.Role, Expires: request.Expires}, token, saved.Revision}, func(p printer, t createdToken) {
			fmt.Fprintf(os.Stderr, "saved at revision %d; keep the token in a file of mode 600, since it cannot be shown again\n", t.Revision)
			p.row(t.Token)
		})
	})
}

type tokenRevokeCmd struct {
	changing
	Name string `arg:"" help:"The token's name."`
}

func (cmd *tokenRevokeCmd) Run(ctx context.Context) error {
	cmd.atOnce = true // and if the token is the caller's own, it could not ask
	return apply(ctx, &cmd.changing, (*client.Client).RevokeToken, api.RevokeToken{Change: cmd.change(), Name: cmd.Name})
}

type tokenConfirmCmd struct{ changing }

func (cmd *tokenConfirmCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).ConfirmTokens, api.ConfirmTokens{Change: cmd.change()})
}
