package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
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

	founders   replicaSet // the sender's; see Seat
	run, toRun uint64
	lineage    uint64
	clock      clock.Time // the sender's

	// One of these is set.
	raft  *raftpb.Message
	hello *hello

	membership *Membership // with a hello: the latest in the sender's log, if that has any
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
	Holds  bool  // see Replica.Hold

	MembershipSize uint16 // of the encoding that ends the message

	Unheard replicaSet // the members that the sender has not heard for a second
	Linked  bool       // see Standing; false if the sender may not lead

	LogFormat uint8 // the highest that the sender's log has held
	DiskLow   bool  // see Member.DiskLow

	Rebooted bool // see recovery.rebooted

	Caches Caches // see Standing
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

func firstIDs(count int) replicaSet { return 1<<(count+1) - 2 }

// code is how a set is sent and stored: as its size if it is the first ids, which is all that older programs know.
// Any other set of two or more is above MaxReplicas.
func (s replicaSet) code() uint8 {
	if s == firstIDs(s.size()) {
		return uint8(s.size())
	}
	return uint8(s)
}

func setOfCode(code uint8) replicaSet {
	if code <= MaxReplicas {
		return firstIDs(int(code))
	}
	return replicaSet(code)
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
	Founders   uint8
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
		header{uint8(m.From), uint8(m.To), m.founders.code(), m.hello != nil, m.run, m.toRun, m.lineage, m.clock})
	if err != nil {
		return nil, err
	}
	if m.hello != nil {
		return m.appendHello(b)
	}
	return proto.MarshalOptions{}.MarshalAppend(b, m.raft)
}

func (m Message) appendHello(b []byte) ([]byte, error) {
	var membership []byte
	if m.membership != nil {
		membership = m.membership.encode()
	}
	h := *m.hello
	h.MembershipSize = uint16(len(membership))
	b, err := binary.Append(b, binary.BigEndian, &h)
	return append(b, membership...), err
}

func (m *Message) decodeHello(b []byte) error {
	m.hello = new(hello)
	laterFields := append([]byte{unnamedFormat, 0, 0, 0, 0, 0, 0, 0, 0}, make([]byte, binary.Size(Caches{}))...) // as an older program means them
	decode := func(fields []byte) error {
		lacking := min(max(binary.Size(m.hello)-len(fields), 0), len(laterFields))
		_, err := binary.Decode(slices.Concat(fields, laterFields[len(laterFields)-lacking:]), binary.BigEndian, m.hello)
		return err
	}
	if err := decode(b); err != nil || m.hello.MembershipSize == 0 {
		return err
	}
	// An older program's Membership begins where later fields would be, so they are read again without it.
	end := max(len(b)-int(m.hello.MembershipSize), 0)
	m.membership = new(Membership)
	return errors.Join(decode(b[:end]), json.Unmarshal(b[end:], m.membership))
}

// UnmarshalBinary reads what AppendBinary wrote, and keeps no part of b.
func (m *Message) UnmarshalBinary(b []byte) error {
	var h header
	n, err := binary.Decode(b, binary.BigEndian, &h)
	if err != nil {
		return fmt.Errorf("message header: %w", err)
	}
	*m = Message{From: int(h.From), To: int(h.To), founders: setOfCode(h.Founders), run: h.Run, toRun: h.ToRun, lineage: h.Lineage, clock: h.Clock}
	if h.Hello {
		return m.decodeHello(b[n:])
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
