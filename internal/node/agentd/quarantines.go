package agentd

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"wattlease/internal/node/agent"
	"wattlease/internal/node/device"
)

// quarantines keeps a file for each node whose device is in quarantine. The roots have their own record, but lose it if they are restored
// from an earlier backup. The file has the machine's ID, which changes at a reboot, and so does not count for the next machine.
type quarantines struct {
	dir string // "" for none
	log *slog.Logger

	mutex   sync.Mutex
	unsaved map[string]uint64 // by node: the ID of its machine, or 0 if its quarantine has ended
	saving  bool
	savers  sync.WaitGroup
}

func (q *quarantines) path(node string) string {
	return filepath.Join(q.dir, url.PathEscape(node)+".quarantined")
}

// connect gives an agent what the last one knew of its device, and has it tell of each change.
func (q *quarantines) connect(config *agent.Config, d device.Device) {
	if q.dir == "" {
		return
	}
	node, id := config.Node, d.Describe().ID
	saved, _ := os.ReadFile(q.path(node))
	config.Quarantined = string(saved) == strconv.FormatUint(id, 10)
	config.KeepQuarantine = func(on bool) {
		if on {
			q.keep(node, id)
		} else {
			q.keep(node, 0)
		}
	}
}

// keep does not wait for the disk, since it is called from the loop that renews the leases.
func (q *quarantines) keep(node string, id uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.unsaved == nil {
		q.unsaved = map[string]uint64{}
	}
	if q.unsaved[node] = id; !q.saving {
		q.saving = true
		q.savers.Go(q.saveAll)
	}
}

func (q *quarantines) saveAll() {
	for {
		q.mutex.Lock()
		changes := q.unsaved
		q.unsaved, q.saving = nil, len(changes) > 0
		q.mutex.Unlock()
		if len(changes) == 0 {
			return
		}
		var failure error
		for node, id := range changes {
			if err := q.save(node, id); err != nil {
				failure = err
			}
		}
		if failure != nil {
			q.log.Warn("the next agent will know of quarantines only from the roots", "cause", failure)
		}
	}
}

func (q *quarantines) save(node string, id uint64) error {
	if id != 0 {
		return writeOwnFile(q.path(node), strconv.AppendUint(nil, id, 10))
	}
	if err := os.Remove(q.path(node)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
