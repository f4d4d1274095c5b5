package main

import (
	"fmt"
	"runtime"
)

// version is set by packaging/build.sh.
var version = "development"

func init() {
	commands = append(commands, &struct {
		Version versionCommand `cmd:"" help:"Print the version."`
	}{})
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("wattlease %s (%s, %s/%s)\n", version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
