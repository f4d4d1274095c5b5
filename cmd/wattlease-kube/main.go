// Command wattlease-kube tells wattlease of the jobs that Kubernetes runs. It is a program of its own, so that wattlease needs no client-go.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"

	"wattlease/internal/base/flags"
	"wattlease/internal/base/version"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/cli"
	"wattlease/internal/operator/kube"
)

type command struct {
	cli.Connection
	Kubeconfig string           `placeholder:"FILE" help:"How to reach Kubernetes. Without it: $$KUBECONFIG, ~/.kube/config, then the pod's service account."`
	Namespace  string           `default:"wattlease" help:"Where the Lease is by which several connectors choose a leader. Give all of them the same."`
	Version    kong.VersionFlag `help:"Print the version."`
}

const exitBadInput = 2

func main() { os.Exit(run(os.Args[1:])) }

func run(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c command
	parser := kong.Must(&c, kong.Name("wattlease-kube"), kong.Vars{"version": version.String()},
		kong.Description("Tells wattlease of the jobs that Kubernetes runs. It needs a scheduler's token, and reads priorityclasses.yaml in the cluster's directory."))
	if _, err := flags.Parse(parser, args); err != nil {
		fmt.Fprintf(os.Stderr, "wattlease-kube: %v; see --help\n", err)
		return exitBadInput
	}
	if err := c.connect(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "wattlease-kube:", err)
		return exitBadInput
	}
	return 0
}

// connect fails only for what is wrong in its flags and files.
func (c *command) connect(ctx context.Context) (err error) {
	config := kube.Config{Namespace: c.Namespace, Halls: map[string]kube.Roots{}, Dir: c.Cluster, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	klog.SetSlogLogger(config.Log)
	c.Unattended = true
	for _, hall := range c.HallNames() {
		own := c.ToHall(hall)
		if config.Halls[hall], err = own.Client(); err != nil {
			return fmt.Errorf("hall %s: %w", hall, err)
		}
	}
	if len(config.Halls) == 0 {
		file, err := cluster.Load(c.Cluster)
		if err != nil {
			return err
		}
		config.Dir = file.Dir
		if config.Halls[""], err = c.Client(); err != nil {
			return err
		}
	}
	if config.Server, err = c.kubernetes(); err != nil {
		return fmt.Errorf("cannot tell how to reach Kubernetes: %w", err)
	}
	return kube.Run(ctx, config)
}

func (c *command) kubernetes() (kube.Server, error) {
	rules := clientcmd.NewDefaultClientConfigLoadingRules()
	rules.ExplicitPath = c.Kubeconfig
	config, err := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(rules, nil).ClientConfig()
	if clientcmd.IsEmptyConfig(err) {
		return nil, errors.New("this is no pod, and there is no kubeconfig; name one with --kubeconfig")
	}
	if err != nil {
		return nil, err
	}
	config.UserAgent = "wattlease-kube"
	return kube.Connect(config)
}
