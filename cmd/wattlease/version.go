package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"

	"wattlease/internal/base/version"
)

type versionCommand struct {
	JSON bool `help:"Print one line of JSON."`
}

func (c versionCommand) Run() error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]string{"version": version.String(), "go": runtime.Version(), "os": runtime.GOOS, "arch": runtime.GOARCH})
	}
	_, err := fmt.Printf("wattlease %s (%s, %s/%s)\n", version.String(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
