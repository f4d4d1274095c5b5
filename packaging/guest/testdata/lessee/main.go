// Command lessee stands in for a node's agent in the guests. It asks the guard for the
// watts that it is given, says whether that was acknowledged, and renews the lease until it ends.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/guard/link"
	"wattlease/internal/protocol/lease"
)

func main() {
	fmt.Println("test: ended:", hold(context.Background()))
}

func hold(ctx context.Context) error {
	driver, err := link.Dial(ctx, "/run/wattlease-guard/guard.sock")
	if err != nil {
		return err
	}
	setting, serial, _ := driver.Read(ctx)
	if setting.Cap, err = power.Parse(os.Args[1]); err != nil {
		return err
	}
	for acknowledged := false; ; time.Sleep(400 * time.Millisecond) {
		setting.Until = clock.Uptime{}.Now().Add(lease.NodeTerm)
		if acknowledged {
			err = driver.Extend(ctx, serial, setting)
		} else {
			serial++
			err = driver.Write(ctx, serial, setting)
		}
		if acknowledged = err == nil; !acknowledged {
			fmt.Println("test: refused:", err)
		}
		reading, err := driver.Sample(ctx)
		if err != nil {
			return err
		}
		landed, _, _ := driver.Read(ctx)
		fmt.Printf("test: has %d W, reads %d W, bills %d W\n", landed.Cap, reading.Draw, reading.Counted)
	}
}
