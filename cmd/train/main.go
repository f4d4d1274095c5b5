// Command train writes the weights of the estimator's networks. It is not part of a release.
package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/train"
)

// examined is how many exercises each line of progress is measured on.
const examined = 200

type options struct {
	train.Plan
	Out     string   `type:"existingdir" default:"internal/policy/estimate/weights" help:"Where to write the weights."`
	From    string   `type:"existingdir" help:"Go on training the weights in this directory." placeholder:"DIR"`
	Classes []string `default:"quick,middling,slow" enum:"quick,middling,slow" help:"Of the devices to train for."`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Description("Trains the estimator's networks."))
	debug.SetGCPercent(-1) // plays leave much garbage and keep little
	debug.SetMemoryLimit(3 << 30)
	var all errgroup.Group
	for class, name := range estimate.Classes {
		if slices.Contains(o.Classes, name) {
			all.Go(func() error { return o.train(class, name) })
		}
	}
	command.FatalIfErrorf(all.Wait())
}

func (o *options) train(class int, name string) error {
	var network *estimate.Network
	if o.From != "" {
		data, err := os.ReadFile(filepath.Join(o.From, name))
		if err != nil {
			return err
		}
		network = new(estimate.Network)
		if _, err := binary.Decode(data, binary.LittleEndian, network[:]); err != nil {
			return err
		}
	}
	began := time.Now()
	return o.Run(class, network, func(round int, fit float64, n *estimate.Network) error {
		plain, synchronous := train.Examine(n, class, examined)
		fmt.Printf("%4.0fs  %-8s  round %2d  fit %.3f  loses %.3f%%, and %.3f%% with synchronous jobs\n", time.Since(began).Seconds(), name, round+1, fit, plain, synchronous)
		data, _ := binary.Append(nil, binary.LittleEndian, n[:]) // its size is fixed
		return os.WriteFile(filepath.Join(o.Out, name), data, 0o644)
	})
}
