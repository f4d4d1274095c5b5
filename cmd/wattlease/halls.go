package main

import (
	"fmt"

	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/cli"
	"wattlease/internal/root/rootd"
)

type siteCommands struct {
	Init  siteInitCommand `cmd:"" help:"Write a new site's file, certificates and keys."`
	Join  cli.SiteJoin    `cmd:"" help:"Make this running cluster a hall of a site."`
	Leave cli.SiteLeave   `cmd:"" help:"Give this hall's loan back, and go on alone with its base as the cap."`
}

type siteInitCommand struct {
	Dir   string      `arg:"" help:"Directory to create. It must be empty or absent."`
	Cap   power.Watts `required:"" help:"The first cap of all halls together, such as 24MW." placeholder:"POWER"`
	Feed  power.Watts `help:"What the utility can supply. No cap may be higher. The default is the first cap." placeholder:"POWER"`
	Roots []string    `required:"" help:"Addresses of the site's 3 to 7 roots, and best 4 or 6. The default port is 7400." placeholder:"HOST[:PORT]"`
}

const siteAdvice = `Created a site under a cap of %v in %s.

Copy cluster.yaml, ca.pem and roots/ to each of its roots, and there run:
  wattlease root --cluster DIR --data DIR --id N --create --cap CAP
CAP is the cap on the day that you run this. The roots take none from a file, which may be out of date.
Then, for each hall:
  wattlease hall add NAME BASE --cluster %[2]s
  wattlease hall ticket NAME --cluster %[2]s | wattlease site join - --cluster HALL
`

func (c *siteInitCommand) Run() error {
	config := cluster.Config{Dir: c.Dir, IsSite: true, Roots: c.Roots, Cap: c.Cap, Feed: c.Feed}
	if err := config.Complete(); err != nil {
		return err
	}
	if err := rootd.CheckFile(&config); err != nil {
		return err
	}
	created, _, err := cluster.Create(config)
	if err == nil {
		fmt.Printf(siteAdvice, created.Cap, created.Dir)
		adviseOnRoots(created)
	}
	return err
}
