package slurm

import (
	"context"
	"sync"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/client"
)

// Switch is SwitchOn or SwitchOff.
type Switch func(ctx context.Context, roots *client.Client, list string) error

// Homes finds the halls of the nodes that are being switched, so that a hall which is down fails only its own nodes.
type Homes struct {
	list     string
	found    context.Context // ends once every node's hall is known
	allFound context.CancelFunc

	mu      sync.Mutex
	missing map[string]bool // the nodes that no hall is known to have
	halls   map[string]bool // those that have some
}

// NewHomes takes a hostlist.
func NewHomes(list string) *Homes {
	h := &Homes{list: list, missing: map[string]bool{}, halls: map[string]bool{}}
	h.found, h.allFound = context.WithCancel(context.Background())
	names, _ := hostlist.Expand(list) // each Switch reports any error
	for _, name := range names {
		h.missing[name] = true
	}
	return h
}

// Switch switches the nodes of one hall. It gives up once the other halls are known to have them all.
func (h *Homes) Switch(ctx context.Context, hall string, roots *client.Client, do Switch) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	result := make(chan error, 1)
	go func() { result <- do(ctx, roots, h.list) }()
	stay := context.AfterFunc(h.found, stop)
	own, _ := managed(ctx, roots, h.list) // do meets the same error
	if len(own) > 0 {
		stay()
		h.mu.Lock()
		h.halls[hall] = true
		for _, n := range own {
			delete(h.missing, n.Name)
		}
		if len(h.missing) == 0 {
			h.allFound()
		}
		h.mu.Unlock()
	}
	return <-result
}

// Excuses reports whether other halls have all the nodes. It comes after every Switch has returned.
func (h *Homes) Excuses(hall string) bool { return h.found.Err() != nil && !h.halls[hall] }
