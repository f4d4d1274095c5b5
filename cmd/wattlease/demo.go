package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/web"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/lab"
)

type demoCommand struct {
	For   time.Duration `default:"1m" help:"How long the day takes."`
	Halls int           `placeholder:"N" help:"Start that many clusters, as the halls of one site."`
	Meter bool          `help:"Put the machine behind a meter, with other loads that wander, and hold the cap there."`
	Out   string        `placeholder:"DIR" help:"Keep the record and its report here. It must be empty or absent."`
}

const demoAdvice = `
Live page:  %s
Commands:   export WATTLEASE_CLUSTER=%s WATTLEASE_DEVICES=%s
            %s status

`

const demoHallAdvice = `In a hall:  %s why n0001 --cluster $WATTLEASE_CLUSTER/halls/h01

`

func (c *demoCommand) Run(ctx context.Context) error {
	return c.play(ctx, runtime.GOMAXPROCS(0), os.Stdout)
}

// play runs a day that suits that many cores. The day begins once the advice has been written.
func (c *demoCommand) play(ctx context.Context, cores int, progress io.Writer) error {
	day, err := generate.Demo(cores, c.For)
	if c.Halls != 0 {
		day, err = generate.SiteDemo(cores, c.Halls, c.For)
	}
	if err != nil {
		return err
	}
	if c.Meter {
		generate.AddMeter(day)
	}
	out, remove, err := lab.TempOut()
	if err != nil {
		return err
	}
	defer remove()
	var gateway *web.Gateway
	defer func() {
		if gateway != nil {
			gateway.Close()
		}
	}()
	return play(ctx, lab.Config{Scenario: day, Out: cmp.Or(c.Out, out), Progress: progress, Every: time.Second, Ready: func(a lab.Access) (err error) {
		if gateway, err = web.StartGateway(0, cluster.NewDirectory(a.Client.Roots), a.Client.CA); err == nil {
			fmt.Fprintf(progress, demoAdvice, gateway.URL(a.Client.Token), a.Cluster.Dir, a.Devices, os.Args[0])
		}
		if c.Halls != 0 {
			fmt.Fprintf(progress, demoHallAdvice, os.Args[0])
		}
		return err
	}}, false)
}
