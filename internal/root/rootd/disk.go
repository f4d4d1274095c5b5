package rootd

import (
	"time"

	"wattlease/internal/root/consensus"
	"wattlease/internal/root/consensus/store"
)

const (
	retryWriteAfter = 250 * time.Millisecond
	retriesPerLog   = 40
	checkRoomEvery  = time.Second
)

// disk implements consensus.Disk.
type disk struct{ *Server }

// Write keeps trying, so to the replica a full disk is one that has stalled.
func (d disk) Write(w consensus.Write) {
	d.work.Go(func() {
		for failures := 0; d.ctx.Err() == nil; failures++ {
			err := d.write(w)
			if err == nil {
				d.post(d.replica.Written)
				return
			}
			if failures%retriesPerLog == 0 {
				d.config.Log.Error("cannot write the data directory or its mark; this root counts for nothing until there is room or the disk is mended",
					"directory", d.config.DataDir, "cause", err)
			}
			time.Sleep(retryWriteAfter)
		}
	})
}

// write sets the mark last, so that it is never ahead of the store.
func (d disk) write(w consensus.Write) error {
	if err := d.store.Write(w); err != nil || d.mark == nil {
		return err
	}
	return d.mark.Set(w.Stamps.Latest)
}

func (d disk) Encode(encode func() []byte) {
	d.work.Go(func() {
		data := encode()
		d.post(func() { d.replica.Encoded(data) })
	})
}

func (s *Server) needsLowDisk() bool { return needsLowDisk(s.Replicas().Replicas) }

// needsLowDisk reports whether the roots lack a majority without one whose disk is nearly full. Until then, such a root is no worse than a dead one.
func needsLowDisk(roots []consensus.Member) bool {
	var voters, sound, low int
	for _, m := range roots {
		if !m.Role.Votes() {
			continue
		}
		voters++
		if m.DiskLow {
			low++
		} else if m.Phase == consensus.Trusted && !m.Stalled {
			sound++
		}
	}
	return low > 0 && 2*sound <= voters
}

// watchRoom tells the replica whether the disk is nearly full, so that the leader can warn of that.
func (s *Server) watchRoom() {
	for wasLow := false; ; {
		if low := store.IsLow(s.config.DataDir); low != wasLow {
			if wasLow = low; low {
				s.config.Log.Warn("the disk is nearly full; the log has room in reserve, but the records of jobs have none", "directory", s.config.DataDir)
			}
			s.post(func() { s.replica.NoteDiskLow(low) })
		}
		select {
		case <-time.After(checkRoomEvery):
		case <-s.ctx.Done():
			return
		}
	}
}
