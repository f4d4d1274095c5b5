package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/client"
)

// Connection holds the flags that say how to reach a cluster. No flag takes a
// token itself, since other users can read a command line.
type Connection struct {
	Cluster   string        `group:"Connection" default:"/etc/wattlease" env:"WATTLEASE_CLUSTER" placeholder:"DIR" help:"Directory with cluster.yaml and ca.pem."`
	TokenFile string        `group:"Connection" env:"WATTLEASE_TOKEN_FILE" placeholder:"FILE" help:"File with your token. Without it: $$WATTLEASE_TOKEN, then your session from 'wattlease login', then admin.token in the cluster's directory."`
	Timeout   time.Duration `group:"Connection" env:"WATTLEASE_TIMEOUT" help:"How long to wait for the roots. The default is 10s; 3s for status, root list and root replace."`

	Anonymous  bool `kong:"-"` // set by a command that needs no token
	Unattended bool `kong:"-"` // set by one that must not stop when somebody's session ends
}

// Client reads the files that the flags name.
func (f *Connection) Client() (*client.Client, error) {
	config, err := f.Config()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// Config is what Client is made from.
func (f *Connection) Config() (client.Config, error) {
	if f.Timeout < 0 {
		return client.Config{}, errors.New("--timeout must be above zero")
	}
	config, err := cluster.Load(f.Cluster)
	if err != nil {
		return client.Config{}, err
	}
	ca, err := config.CA()
	if err != nil {
		return client.Config{}, err
	}
	token, err := f.token(config)
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		err = errors.New("a token is one word of ASCII, as `wattlease token create` printed it; remove everything else")
	}
	recoveryKey, _ := config.RecoveryKey() // most machines lack the roots' keys
	return client.Config{Roots: config.Roots, Directory: config.Directory(), CA: ca, ServerName: cluster.ServerName, Token: token, Timeout: f.Timeout, RecoveryKey: recoveryKey}, err
}

func (f *Connection) token(config *cluster.Config) (string, error) {
	if f.Anonymous {
		return "", nil
	}
	if token, err := f.givenToken(); token != "" || err != nil {
		return token, err
	}
	if f.Unattended {
		return readToken(config.AdminTokenFile())
	}
	session, err := ownSession(config)
	if err != nil {
		return "", err
	}
	return readToken(cmp.Or(session, config.AdminTokenFile()))
}

// givenToken returns the token or the session that a flag or the environment gives, or "".
func (f *Connection) givenToken() (string, error) {
	if f.TokenFile != "" {
		return readToken(f.TokenFile)
	}
	return strings.TrimSpace(os.Getenv("WATTLEASE_TOKEN")), nil
}

func readToken(path string) (string, error) {
	token, err := cluster.ReadToken(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENAMETOOLONG) || err == nil && token == "" {
		err = &exitError{exitDenied, fmt.Sprintf("no token can be read from %s; sign in with `wattlease login`, name yours with --token-file, or ask an admin to run `wattlease token create`", cluster.HideTokens(path))}
	}
	return token, err
}
