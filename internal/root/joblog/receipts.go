package joblog

import "wattlease/internal/protocol/wire"

// An agent repeats a closed tally until the leader acknowledges it. The leader does so only once the tally is on its
// disk, since all roots may lose power together. It answers the first repeat that comes after that write.

// maxReceipts is how many may wait for the loop. One that is dropped is made again at the next repeat.
const maxReceipts = 1024

// write is one saving of a book's runs.
type write struct {
	number uint64
	runs   []*run // those whose tallies it holds
}

// beginWrite is called as the ended jobs' records are taken for the archive, and perhaps the book's pieces.
// A record alone stands for its tallies only if no more can come, since a later one could not be added to it.
func (b *Book) beginWrite(withBook bool) write {
	b.writes++
	w := write{number: b.writes}
	for _, r := range b.Runs {
		if len(r.unsaved) > 0 && (withBook || r.final()) {
			w.runs = append(w.runs, r)
		}
	}
	return w
}

// succeeded is called with the book locked.
func (w write) succeeded() {
	for _, r := range w.runs {
		for slot, number := range r.unsaved {
			if number <= w.number {
				delete(r.unsaved, slot)
			}
		}
	}
}

// hearTallies returns the closed tallies that their agents need not repeat. Older agents and managers, which send no Run, expect no word.
func (b *Book) hearTallies(now int64, tallies []wire.Tally) (done []wire.TallyName) {
	limit := b.ceilings.tightestLimit(now)
	for _, t := range tallies {
		r := b.byTag[t.Job]
		if r != nil && !b.hasRoom(r, &t) {
			continue
		}
		if r != nil {
			slot := r.slotOf(&t)
			b.weighStep(now, r, &t)
			b.noteHandover(now, r, slot, &t)
			if closedNow := r.hearTally(now, t, b.freeFrom(r, &t), limit); closedNow {
				r.unsaved[slot] = b.writes + 1
			}
			if r.unsaved[slot] != 0 {
				continue
			}
		}
		if t.Closed() && t.Run != 0 {
			done = append(done, t.Name())
		}
	}
	return done
}

// SendReceipts makes the calls of acknowledge that Tallied was asked for. It must be called at each turn of the loop, which also shows that the loop runs.
func (k *Keeper) SendReceipts() {
	k.stalls.noteTurn(k.steadyTime())
	for range len(k.receipts) {
		(<-k.receipts)()
	}
}

func (k *Keeper) queueReceipt(acknowledge func([]wire.TallyName), names []wire.TallyName) {
	if acknowledge == nil || len(names) == 0 {
		return
	}
	select {
	case k.receipts <- func() { acknowledge(names) }:
	default:
	}
}
