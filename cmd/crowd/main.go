// Command crowd loads the roots' API. It is for measuring, and is not released.
package main

import "github.com/alecthomas/kong"

func main() {
	var commands struct {
		People   crowd    `cmd:"" default:"withargs" help:"Play pages and people against a running cluster, and time each call."`
		Overload overload `cmd:"" help:"Start 9,600 nodes on loopback for each kind of overload, and check that the roots stand it."`
		Send     sender   `cmd:"" hidden:""`
	}
	command := kong.Parse(&commands)
	command.FatalIfErrorf(command.Run())
}
