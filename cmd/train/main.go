// Command train writes the weights of the estimator's networks. It is not part of a release.
package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/train"
)

func main() {
	var args struct {
		train.Plan
		Out     string   `type:"existingdir" default:"internal/policy/estimate/weights" help:"Where to write the weights."`
		Classes []string `default:"quick,middling,slow" enum:"quick,middling,slow" help:"Of the devices to train for."`
	}
	command := kong.Parse(&args, kong.Description("Trains the estimator's networks in the simulator."))
	began := time.Now()
	var all errgroup.Group
	for i, class := range estimate.Classes {
		if !slices.Contains(args.Classes, class) {
			continue
		}
		all.Go(func() error {
			return args.Run(i, func(round int, loss float64, n *estimate.Network) error {
				fmt.Printf("%4.0fs  %-8s  round %2d  loss %.3f\n", time.Since(began).Seconds(), class, round+1, loss)
				data, _ := binary.Append(nil, binary.LittleEndian, n[:]) // its size is fixed
				return os.WriteFile(filepath.Join(args.Out, class), data, 0o644)
			})
		})
	}
	command.FatalIfErrorf(all.Wait())
}
