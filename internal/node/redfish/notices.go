package redfish

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/node/redfish/bmc"
)

const (
	// noticeGap gathers the nodes that one cause has struck into one line of the log.
	noticeGap = 2 * time.Second
	// maxNotices bounds those lines. Further causes of a kind are then listed with its first.
	maxNotices = 20
)

// notices logs what befalls nodes. Any goroutine may use it.
type notices struct {
	log *slog.Logger

	mu      sync.Mutex
	waiting []notice
}

type notice struct {
	message string
	cause   error // of the first of the nodes; nil for good news
	nodes   []string
}

func (n *notices) add(node, message string, cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.waiting, func(w notice) bool {
		return w.message == message && (cause == nil || errors.Is(cause, bmc.ErrSilent) || len(n.waiting) >= maxNotices || w.cause.Error() == cause.Error())
	})
	if i < 0 {
		i, n.waiting = len(n.waiting), append(n.waiting, notice{message: message, cause: cause})
	}
	n.waiting[i].nodes = append(n.waiting[i].nodes, node)
}

func (n *notices) run(ctx context.Context) {
	for ctx.Err() == nil {
		sleep(ctx, noticeGap)
		n.mu.Lock()
		waiting := n.waiting
		n.waiting = nil
		n.mu.Unlock()
		for _, w := range waiting {
			if nodes := hostlist.Compress(w.nodes); w.cause == nil {
				n.log.Info(w.message, "nodes", nodes)
			} else {
				n.log.Warn(w.message, "nodes", nodes, "cause", w.cause)
			}
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// trouble logs one kind of a node's failures: each new cause, but at most once a minute, and their end.
type trouble struct {
	begins, ends string // the messages
	cause        string // that was last logged; "" if there is no trouble
	logged       time.Time
}

func (t *trouble) follow(n *notices, node string, err error) {
	switch {
	case err == nil && t.cause != "":
		n.add(node, t.ends, nil)
		t.cause = ""
	case err == nil, t.cause != "" && errors.Is(err, bmc.ErrSilent):
	case err.Error() != t.cause && time.Since(t.logged) > time.Minute:
		n.add(node, t.begins, err)
		t.cause, t.logged = err.Error(), time.Now()
	}
}
