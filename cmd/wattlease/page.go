package main

import (
	"context"
	"fmt"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/web"
)

type pageCommand struct {
	clusterFlag
	Port int `help:"Port on 127.0.0.1; 0 takes any free one." default:"7480"`
}

func (c *pageCommand) Run(ctx context.Context) error {
	config, err := cluster.Load(c.Cluster)
	if err != nil {
		return err
	}
	ca, err := config.CA()
	if err != nil {
		return err
	}
	gateway, err := web.StartGateway(c.Port, config.Directory(), ca)
	if err != nil {
		return err
	}
	fmt.Printf("Open %s and sign in with your token. Ctrl-C stops serving it.\n", gateway.URL(""))
	<-ctx.Done()
	return gateway.Close()
}
