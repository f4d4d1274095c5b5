package managerd

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/manager"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/testutil/memnet"
)

func TestAManagerAddsLoopsForItsNodesUpToItsCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New()
		defer network.Close()
		ctx, cancel := context.WithCancel(t.Context())
		p := &process{group: new(errgroup.Group), config: Config{
			ID: 1, Addr: network.FreeAddress(), Network: network, Clock: memnet.NewClock(), Log: slog.New(slog.DiscardHandler), Cores: 3,
		}}
		first, err := p.listen(p.config.Addr, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer first.Close()
		p.loops = []*loop{first}
		memory := p.memory()
		memory.Follow(lease.Fence{Epoch: 9})
		for _, c := range []struct{ nodes, loops int }{{2500, 1}, {2501, 2}, {100, 2}, {50_000, 3}} {
			if p.look(ctx, first, status{Stats: manager.Stats{Nodes: c.nodes}}); len(p.allLoops()) != c.loops {
				t.Errorf("%d nodes have %d loops", c.nodes, len(p.allLoops()))
			}
		}
		if epoch := p.memory().Epoch; epoch != 9 {
			t.Errorf("a new loop would follow roots from epoch %d on", epoch)
		}
		cancel()
		if err := p.group.Wait(); err != nil {
			t.Error(err)
		}
	})
}
