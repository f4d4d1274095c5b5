package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// existingSession returns the file of this user's session with a cluster, or "".
func existingSession(config *cluster.Config) string {
	path, err := config.SessionFile()
	if _, missing := os.Stat(path); err != nil || missing != nil {
		return ""
	}
	return path
}

func (f *Connection) sessionFile() (string, error) {
	config, err := cluster.Load(f.Cluster)
	if err != nil {
		return "", err
	}
	return config.SessionFile()
}

// endSession has the roots end the session in a file.
func (f *Connection) endSession(ctx context.Context, path string) error {
	own := Connection{Cluster: f.Cluster, Timeout: f.Timeout, TokenFile: path}
	c, err := own.Client()
	if err != nil {
		return err
	}
	defer c.Close()
	return c.SignOut(ctx)
}

type loginCmd struct{ common }

// Help is kong's longer description.
func (*loginCmd) Help() string {
	return "It prints an address to open in any browser, on any machine. Once you have approved there, other commands use your session until it expires."
}

func (cmd *loginCmd) Run(ctx context.Context) error {
	cmd.Anonymous = true
	return cmd.run(func(c *client.Client) error {
		path, err := cmd.sessionFile()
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
		if _, err := os.Stat(path); err == nil {
			_ = cmd.endSession(ctx, path) // or else it expires
		}
		if err := cluster.WriteSession(path, signed.Token); err != nil {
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
}

// Run keeps the file if the roots cannot be told, so that it can be run again.
func (cmd *logoutCmd) Run(ctx context.Context) error {
	path, err := cmd.sessionFile()
	if err != nil {
		return Report(err, cmd.JSON)
	}
	_, err = os.Stat(path)
	done := signedOut{Found: !errors.Is(err, fs.ErrNotExist)}
	if done.Ended = done.Found && !cmd.Forget; done.Ended {
		if err := cmd.endSession(ctx, path); err != nil {
			code, cause := classify(err).Code, err.Error()
			if silence, silent := errors.AsType[*client.NoAnswerError](err); silent {
				code, cause = exitUnknown, silence.Silence()
			}
			return Report(&exitError{code, "the session may still work: " + cause + ". Try again, or delete only its file with --forget"}, cmd.JSON)
		}
	}
	if err := os.Remove(path); err != nil && done.Found {
		return Report(err, cmd.JSON)
	}
	return show(&cmd.common, done, func(p printer, done signedOut) {
		switch {
		case done.Ended:
			p.linef("signed out")
		case done.Found:
			p.linef("the session's file is deleted; any copy of it works until it expires")
		default:
			p.linef("you were not signed in to this cluster")
		}
	})
}
