package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
)

type completionCommand struct {
	Shell string `arg:"" optional:"" help:"bash, zsh or fish. The default is $$SHELL."`
}

// completionScripts have the shell ask this program for words, and fall back on
// file names. kongplete's own would turn those off.
var completionScripts = map[string]string{
	"bash": "complete -o default -C wattlease wattlease",
	"zsh":  "(( $+functions[compdef] )) || { autoload -U compinit && compinit }\nautoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C wattlease wattlease",
	"fish": "function __wattlease; env COMP_LINE=(commandline -cp) wattlease; end\ncomplete -c wattlease -f -n 'count (__wattlease) >/dev/null' -a '(__wattlease)'",
}

func (c *completionCommand) Run() error {
	shell := cmp.Or(c.Shell, filepath.Base(cmp.Or(os.Getenv("SHELL"), "bash")))
	script, known := completionScripts[shell]
	if !known {
		return fmt.Errorf("there is no completion for %q; name bash, zsh or fish", shell)
	}
	_, err := fmt.Println(script)
	return err
}
