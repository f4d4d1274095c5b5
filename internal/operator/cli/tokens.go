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
	Create  tokenCreateCmd  `cmd:"" aliases:"add" help:"Make a token, as in: token create utility --role grid --out utility.token"`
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
	Role string `required:"" enum:"researcher,viewer,scheduler,power,meter,grid,operator,admin" help:"What it may do: researcher reads about the jobs of the user with its name, viewer reads, scheduler announces jobs, power switches nodes off and on, meter reports other loads, grid keeps limits of its own, operator changes all but the feed, tokens, keys and roots, and admin does everything."`

	Expires *string `placeholder:"TIME" help:"When it stops working: 12h, 90d, 'tomorrow 14:00' or 2027-06-30 (as that day begins). Never by default."`
	Out     string  `short:"o" placeholder:"FILE" help:"Write it to this new file, which only you can read, and do not print it."`
	Recover bool    `help:"After a recovery that has left you no token: use the roots' keys in its place. Run it on a root's machine, before 'wattlease confirm'."`
}

// Help is kong's longer description.
func (*tokenCreateCmd) Help() string {
	return `A token cannot be shown again, so keep it in a file, and name that file to use it.

  wattlease token create utility --role grid --out utility.token
  wattlease limit add dr --less 20% --for 2h --token-file utility.token`
}

type createdToken struct {
	api.Account
	Token    string `json:"token,omitempty"`
	Revision uint64 `json:"revision"`
}

// Run prints nothing but the token on standard output, so that it can go to a file.
func (cmd *tokenCreateCmd) Run(ctx context.Context) error {
	cmd.Anonymous = cmd.Recover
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
		created := createdToken{Account: api.Account{Name: cmd.Name, Role: cmd.Role, Expires: request.Expires}}
		if cmd.Out == "" {
			created.Token = token
			keepOutputPrivate()
		} else if err := cluster.WriteToken(cmd.Out, token); err != nil { // first, so that no token is saved that nobody has
			return fmt.Errorf("no token was made, as --out needs a new file: %w", err)
		}
		saved, err := c.CreateToken(ctx, request)
		if made, doubted := c.Changed(); err != nil && cmd.Out != "" && !made && !doubted {
			_ = os.Remove(cmd.Out) // what it holds opens nothing
		}
		if err != nil {
			return err
		}
		created.Revision = saved.Revision
		return show(&cmd.common, created, cmd.print)
	})
}

func (cmd *tokenCreateCmd) print(p printer, t createdToken) {
	if cmd.Out != "" {
		p.linef("saved at revision %d; use it with --token-file %s", t.Revision, cmd.Out)
		return
	}
	notef("saved at revision %d; the token cannot be shown again, and --token-file takes a file with it that only you can read", t.Revision)
	p.row(t.Token)
}

// keepOutputPrivate comes before a secret is printed. A file that the shell has just made for `> FILE`
// can usually be read by everyone, so this shuts others out while the file is still empty.
func keepOutputPrivate() {
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		_ = os.Stdout.Chmod(info.Mode().Perm() &^ 0o077) // if that fails, the file is refused when it is read
	}
}

type tokenRevokeCmd struct {
	changing
	Name string `arg:"" help:"The token's name; user:NAME for a person's sessions, or 'user:*' for everybody's."`
}

func (cmd *tokenRevokeCmd) Run(ctx context.Context) error {
	cmd.atOnce = true // and if the token is the caller's own, it could not ask
	return apply(ctx, &cmd.changing, (*client.Client).RevokeToken, api.RevokeToken{Change: cmd.change(), Name: cmd.Name})
}

// goneFlag is for the commands that confirm the keys after a recovery.
type goneFlag struct {
	Gone string `placeholder:"HOSTLIST" help:"Revoked names that the roots do not know, and that were no circuits."`
}

type tokenConfirmCmd struct {
	changing
	goneFlag
}

func (cmd *tokenConfirmCmd) Run(ctx context.Context) error {
	return apply(ctx, &cmd.changing, (*client.Client).ConfirmTokens, api.ConfirmTokens{Change: cmd.change(), Gone: cmd.Gone})
}
