package consensus

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"wattlease/internal/base/clock"
)

// Message goes from one replica to another. It is never changed once sent, so
// it can be delivered as it is, more than once too.
type Message struct {
	From, To int

	replicas   int // how many the sender counts in the cluster
	run, toRun uint64
	lineage    uint64
	clock      clock.Time // the sender's

	// One of these is set.
	raft  *raftpb.Message
	hello *hello
}

// hello is what replicas tell each other outside raft.
type hello struct {
	Runs     Runs
	Term     uint64
	Last     Position // the end of the sender's log, as far as it is saved or committed
	Admit    Position // from a leader: the bar at which the receiver may start
	Phase    Phase
	Favour   uint32 // see Standing; 0 if the sender may not lead
	Newcomer bool   // see Standing; false if the sender may not lead
	Stalled  bool   // see Member.Stalled
	Yielded  bool   // it lately handed over to a replica that more clients favoured

	Votes      bool // it may vote, at least for some logs
	SavingTerm bool // its disk does not hold Term yet, so any vote in that term is held back

	// Echo is the receiver's clock as last heard, plus the time since. It is a round trip old on arrival.
	Echo clock.Time
	Wall int64 // the sender's wall clock, in Unix milliseconds

	Outvoted replicaSet // those whose wall clocks the sender knows to be wrong

	Committed  Commit     // the latest that the sender knows of
	Soundness  Soundness  // of the sender's disk
	Succession succession // one that the receiver may join
	Forebear   forebear   // the receiver's lineage, if the sender has gone on from it

	// The sender's Config, for as long as it matters.
	Create     uint64
	Without    replicaSet
	Acceptance Acceptance

	// A hello gains fields only at its end, where an older reader skips them.
	Format uint8 // the sender's Config.Format
}

// Position is a place in a log.
type Position struct{ Term, Index uint64 }

// before orders the ends of logs as a voter does.
func (p Position) before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

func later(p, q Position) Position {
	if p.before(q) {
		return q
	}
	return p
}

// replicaSet has one bit for each replica.
type replicaSet uint8

func setOf(ids []int) (s replicaSet) {
	for _, id := range ids {
		s |= 1 << id
	}
	return s
}

func (s replicaSet) has(id int) bool { return s&(1<<id) != 0 }
func (s replicaSet) size() int       { return bits.OnesCount8(uint8(s)) }

func (s replicaSet) ids() (ids []int) {
	for id := 1; id <= MaxReplicas; id++ {
		if s.has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// header is the fixed start of an encoded Message.
type header struct {
	From, To   uint8
	Replicas   uint8
	Hello      bool
	Run, ToRun uint64
	Lineage    uint64
	Clock      clock.Time
}

// Size returns about how many bytes the message takes.
func (m Message) Size() int {
	const overhead = 64
	size := overhead + len(m.raft.GetSnapshot().GetData())
	for _, e := range m.raft.GetEntries() {
		size += overhead + len(e.GetData())
	}
	return size
}

// Appends reports whether the message extends a log. Such messages do best if
// they arrive in the order sent.
func (m Message) Appends() bool {
	return m.raft.GetType() == raftpb.MsgApp || m.raft.GetType() == raftpb.MsgSnap
}

// AppendBinary appends the message's encoding to b.
func (m Message) AppendBinary(b []byte) ([]byte, error) {
	b, err := binary.Append(b, binary.BigEndian,
		header{uint8(m.From), uint8(m.To), uint8(m.replicas), m.hello != nil, m.run, m.toRun, m.lineage, m.clock})
	if err != nil {
		return nil, err
	}
	if m.hello != nil {
		return binary.Append(b, binary.BigEndian, m.hello)
	}
	return proto.MarshalOptions{}.MarshalAppend(b, m.raft)
}

// UnmarshalBinary reads what AppendBinary wrote, and keeps no part of b.
func (m *Message) UnmarshalBinary(b []byte) error {
	var h header
	n, err := binary.Decode(b, binary.BigEndian, &h)
	if err != nil {
		return fmt.Errorf("message header: %w", err)
	}
	*m = Message{From: int(h.From), To: int(h.To), replicas: int(h.Replicas), run: h.Run, toRun: h.ToRun, lineage: h.Lineage, clock: h.Clock}
	if h.Hello {
		m.hello = new(hello)
		_, err = binary.Decode(slices.Concat(b[n:], []byte{unnamedFormat}), binary.BigEndian, m.hello)
		return err
	}
	m.raft = new(raftpb.Message)
	if err := proto.Unmarshal(b[n:], m.raft); err != nil {
		return err
	}
	if m.raft.GetFrom() != uint64(h.From) || m.raft.GetTo() != uint64(h.To) {
		return fmt.Errorf("a message from root %d to root %d holds one between others", h.From, h.To)
	}
	return nil
}

// String describes the message for a transcript.
func (m Message) String() string {
	if m.raft == nil {
		return fmt.Sprintf("%d>%d hello %v term %d", m.From, m.To, m.hello.Phase, m.hello.Term)
	}
	return fmt.Sprintf("%d>%d %v term %d index %d+%d", m.From, m.To,
		m.raft.GetType(), m.raft.GetTerm(), m.raft.GetIndex(), len(m.raft.GetEntries()))
}
