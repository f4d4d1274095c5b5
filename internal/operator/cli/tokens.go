package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type tokenCmd struct {
	List   tokenListCmd   `cmd:"" default:"withargs" help:"Show the tokens' names and roles."`
	Create tokenCreateCmd `cmd:"" help:"Make a token and print it, this once."`
	Revoke tokenRevokeCmd `cmd:"" help:"End a token at once, on every root."`
	Whoami whoamiCmd      `cmd:"" help:"Show the name and role of your own token."`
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
	p.row("NAME", "ROLE", "CREATED")
	for _, a := range accounts {
		p.row(a.Name, a.Role, stamp(a.Created))
	}
}

type tokenCreateCmd struct {
	changing
	Name string `arg:"" help:"Whose it is; the history shows this name."`
	Role string `required:"" enum:"viewer,scheduler,power,meter,operator,admin" help:"One of ${enum}."`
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
	if cmd.DryRun {
		return apply(ctx, &cmd.changing, (*client.Client).CreateToken, request)
	}
	return cmd.run(func(c *client.Client) error {
		saved, err := c.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		return show(&cmd.common, createdToken{api.Account{Name: cmd.Name, Role: cmd.Role}, token, saved.Revision}, func(p printer, t createdToken) {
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
	return apply(ctx, &cmd.changing, (*client.Client).RevokeToken, api.RevokeToken{Change: cmd.change(), Name: cmd.Name})
}
