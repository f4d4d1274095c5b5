package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/client"
)

// crowd plays open pages and people at terminals.
type crowd struct {
	cli.Connection
	Pages int           `default:"40" help:"Open pages, each polling as the live page does."`
	Users int           `default:"40" help:"People who each run a command every 2 seconds, on a new connection."`
	Node  string        `default:"n0001" help:"The node that they ask about."`
	For   time.Duration `default:"30s" help:"How long to go on."`

	config client.Config
	leader string
	calls  sync.WaitGroup

	mu     sync.Mutex
	took   map[string][]time.Duration
	failed map[string]int
}

func (c *crowd) Run() (err error) {
	c.took, c.failed = map[string][]time.Duration{}, map[string]int{}
	if c.config, err = c.Config(); err != nil {
		return err
	}
	first, err := client.New(c.config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.For)
	defer cancel()
	status, err := first.Status(ctx)
	if err != nil {
		return err
	}
	c.leader = rootIn(status, api.RootLeader)
	for range c.Pages {
		c.page(ctx, status.Nodes)
	}
	for range c.Users {
		c.user(ctx)
	}
	c.calls.Wait()
	return c.print()
}

// rootIn returns the address of a root that is in a state.
func rootIn(status api.Status, state string) string {
	for _, root := range status.Roots {
		if root.State == state {
			return root.Address
		}
	}
	return ""
}

func (c *crowd) page(ctx context.Context, nodes int) {
	web := &http.Client{Transport: client.NewTransport(c.config.CA)}
	for path, period := range map[string]time.Duration{
		"status": time.Second, "series?since_ms=" + fmt.Sprint(time.Now().UnixMilli()): time.Second,
		"jobs": 2 * time.Second, "enclaves": 2 * time.Second, "history": 2 * time.Second,
		"nodes?nodes=" + c.Node: 2 * time.Second, "why?subject=" + c.Node: 2 * time.Second,
		"readings": max(2*time.Second, time.Duration(nodes)*time.Second/20_000),
	} {
		name, _, _ := strings.Cut(path, "?")
		c.every(ctx, period, "page "+name, func() error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.leader+"/v1/"+path, nil)
			// Asking for gzip by name leaves the body packed: unpacking is the browser's cost.
			request.Header = http.Header{"Authorization": {"Bearer " + c.config.Token}, "Accept-Encoding": {"gzip"}}
			response, err := web.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
				return fmt.Errorf("got %s", response.Status)
			}
			return err
		})
	}
}

func (c *crowd) user(ctx context.Context) {
	c.every(ctx, 2*time.Second, "command status", func() error {
		fresh, _ := client.New(c.config) // Run has made one from the same config
		defer fresh.Close()
		_, err := fresh.Status(ctx)
		return err
	})
}

func (c *crowd) every(ctx context.Context, period time.Duration, name string, call func() error) {
	c.calls.Go(func() {
		for time.Sleep(rand.N(period)); ; {
			began := time.Now()
			err := call()
			if ctx.Err() != nil {
				return
			}
			c.mu.Lock()
			if c.took[name] = append(c.took[name], time.Since(began)); err != nil {
				c.failed[name]++
			}
			c.mu.Unlock()
			time.Sleep(period - time.Since(began))
		}
	})
}

func (c *crowd) print() error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CALL\tCOUNT\tFAILED\tP50\tP99\tMAX")
	for _, name := range slices.Sorted(maps.Keys(c.took)) {
		took := slices.Sorted(slices.Values(c.took[name]))
		at := func(percent int) time.Duration { return took[(len(took)-1)*percent/100].Round(100 * time.Microsecond) }
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%v\n", name, len(took), c.failed[name], at(50), at(99), at(100))
	}
	return table.Flush()
}
