package redfish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"wattlease/internal/node/redfish/bmc"
)

// restoreWait is how long a limit has to read back.
const restoreWait = time.Minute

// restore gives a node the limits that it had before its first write, or none if another machine has those.
// It goes by the saved paths, since the file of BMCs may have come to name others.
func restore(ctx context.Context, dir string, t *Target, client *bmc.Client) error {
	kept, err := loadOriginals(dir, t.Name)
	if kept == nil {
		return err
	}
	paths := t.Limits
	if len(kept) > 0 {
		paths = slices.Sorted(maps.Keys(kept))
	}
	found, err := client.Find(ctx, t.System, paths)
	if err != nil {
		return err
	}
	for _, l := range found.Limits {
		value, known := kept[l.Path]
		if !known {
			value = l.None()
		}
		err = errors.Join(err, putBack(ctx, l, value))
	}
	if err != nil {
		return err
	}
	return os.Remove(originalsPath(dir, t.Name))
}

// putBack writes a value until it reads back.
func putBack(ctx context.Context, l *bmc.Limit, value bmc.Value) (err error) {
	ctx, cancel := context.WithTimeout(ctx, restoreWait)
	defer cancel()
	for reads := 0; ctx.Err() == nil; reads++ {
		call, cancel := context.WithTimeout(ctx, bmc.SlowCall/3)
		state, failure := l.Read(call)
		if failure == nil && state.Is(value) {
			cancel()
			return nil
		}
		if failure == nil && reads%10 == 0 {
			_, failure = l.Restore(call, value)
		}
		if cancel(); failure != nil && ctx.Err() == nil {
			err = failure
		}
		sleep(ctx, time.Second/2)
	}
	return errors.Join(fmt.Errorf("%s does not read back its earlier value", l.Path), err)
}

// RestoreNow gives nodes their own limits without a word to the cluster. It calls done once for each, from any goroutine.
func RestoreNow(ctx context.Context, dir string, targets []*Target, done func(node string, err error)) {
	visit(targets, func(i int, client *bmc.Client) {
		t := targets[i]
		file, r, err := openRecord(dir, t.Name)
		if err != nil {
			done(t.Name, err)
			return
		}
		defer file.close()
		err = file.save(record{Owned: r.Owned})
		if err == nil && r.Doubt != 0 { // The last agent's write would undo it.
			sleep(ctx, t.Late)
		}
		if err == nil {
			err = restore(ctx, dir, t, client)
		}
		done(t.Name, err)
	})
}
