package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/signin"
)

// ownSession returns the file of this user's session with a cluster, or "". One that cannot be used is an error, or admin.token would take its place.
func ownSession(config *cluster.Config) (string, error) {
	path, hasOtherKeys, err := config.FindSession()
	switch {
	case err != nil:
		return "", &exitError{exitDenied, fmt.Sprintf("your session, if you have one, cannot be looked for: %v; mend that, or name a token with --token-file", err)}
	case hasOtherKeys:
		return "", &exitError{exitDenied, "your session is from before the cluster's keys were changed; sign in again with `wattlease login`, or drop it with `wattlease logout`"}
	}
	return path, nil
}

// endSession has the roots end the session that a connection shows.
func endSession(ctx context.Context, f Connection) error {
	c, err := f.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	return c.SignOut(ctx)
}

func (f *Connection) withTokenFile(path string) Connection {
	return Connection{Cluster: f.Cluster, Timeout: f.Timeout, TokenFile: path}
}

type loginCmd struct{ common }

// Help is kong's longer description.
func (*loginCmd) Help() string {
	return "It prints an address to open in any browser, on any machine. Once you have approved there, other commands use your session until it expires."
}

func (cmd *loginCmd) Run(ctx context.Context) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		config, err := cluster.Load(cmd.Cluster)
		if err != nil {
			return err
		}
		path, err := config.SessionFile()
		if err != nil {
			return err
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return fmt.Errorf("there is no place for a session: %w", err)
		}
		signed, err := c.SignIn(ctx, func(code api.SignInCode) {
			notef("open %s in a browser, and approve the code %s", code.URL, code.UserCode)
		})
		if err != nil {
			return err
		}
		if earlier, hasOtherKeys, _ := config.FindSession(); hasOtherKeys {
			_ = cluster.RemoveSession(earlier) // the new one comes first anyway
		} else if earlier != "" && endSession(ctx, cmd.withTokenFile(earlier)) != nil {
			notef("note: your earlier session could not be ended, so any copy of it may work until it expires")
		}
		if err := config.WriteSession(path, signed.Token); err != nil {
			return err
		}
		if cmd.TokenFile != "" || os.Getenv("WATTLEASE_TOKEN") != "" {
			notef("note: commands use this session only without --token-file, WATTLEASE_TOKEN_FILE and WATTLEASE_TOKEN")
		}
		return show(&cmd.common, signed.Account, func(p printer, a *api.Account) {
			p.linef("signed in as %s, with the role %s, until %s", a.Name, a.Role, stamp(a.Expires))
		})
	})
}

type logoutCmd struct {
	common
	Forget bool `help:"Only delete the session's file, as when the roots are down. Any copy of it works until it expires."`
}

type signedOut struct {
	Found bool `json:"found"`
	Ended bool `json:"ended"`

	refused bool // by these roots, which cannot end it
}

// Help is kong's longer description.
func (*logoutCmd) Help() string {
	return "It ends the session that --token-file or $WATTLEASE_TOKEN gives, and otherwise your own."
}

func (cmd *logoutCmd) Run(ctx context.Context) error {
	done, err := cmd.signOut(ctx)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return show(&cmd.common, done, func(p printer, done signedOut) {
		switch {
		case done.Ended:
			p.linef("signed out")
		case done.refused:
			p.linef("the session's file is deleted. These roots do not take it, since they were recovered or have other keys; it would still work at any earlier roots that run")
		case done.Found:
			p.linef("the session's file is deleted; any copy of it works until it expires")
		default:
			p.linef("you were not signed in to this cluster")
		}
	})
}

// signOut keeps the file if the roots cannot be told, so that it can be run again.
func (cmd *logoutCmd) signOut(ctx context.Context) (done signedOut, _ error) {
	config, err := cluster.Load(cmd.Cluster)
	if err != nil {
		return done, err
	}
	if given, err := cmd.givenToken(); err != nil {
		return done, err
	} else if signin.IsSession(given) && !cmd.Forget {
		return signedOut{Found: true, Ended: true}, mayStillWork(endSession(ctx, cmd.Connection))
	}
	path, hasOtherKeys, err := config.FindSession()
	if done = (signedOut{Found: path != "", refused: hasOtherKeys}); !done.Found || err != nil {
		return done, err
	}
	if !cmd.Forget && !hasOtherKeys {
		err := endSession(ctx, cmd.withTokenFile(path))
		problem, _ := errors.AsType[*api.Problem](err)
		done.Ended, done.refused = err == nil, problem != nil && problem.Code == api.CodeUnauthorized && problem.Cause != api.SessionRehearsed
		if !done.Ended && !done.refused {
			return done, mayStillWork(err)
		}
	}
	return done, cluster.RemoveSession(path)
}

func mayStillWork(err error) error {
	if err == nil {
		return nil
	}
	code, cause := classify(err).Code, err.Error()
	if silence, silent := errors.AsType[*client.NoAnswerError](err); silent {
		code, cause = exitUnknown, silence.Silence()
	}
	return &exitError{code, "the session may still work: " + cause + ". Try again, or delete only your own session's file with --forget"}
}
