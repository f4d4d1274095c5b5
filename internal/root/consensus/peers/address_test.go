package peers

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"wattlease/internal/root/consensus"
)

type unconcerned struct{}

func (unconcerned) Receive(consensus.Message)  {}
func (unconcerned) HungUp(int)                 {}
func (unconcerned) Replicas() consensus.Status { return consensus.Status{} }

func TestOnlyACallerOfThisRootIsBelievedToHaveMoved(t *testing.T) {
	for to, want := range map[int][]string{1: {"spare2:1", "live2:1"}, 4: {"spare2:1"}} {
		l := New(Config{ID: 1, Addrs: []string{"spare1:1", "spare2:1", "spare3:1"}, Log: slog.New(slog.DiscardHandler)})
		header, _ := consensus.Message{From: 2, To: to}.AppendBinary(nil)
		message, _ := proto.MarshalOptions{}.MarshalAppend(header, &raftpb.Message{From: new(uint64(2)), To: new(uint64(to))})
		sent := binary.BigEndian.AppendUint32(fmt.Appendf(nil, prefaceFormat, 2, "live2:1"), uint32(len(message)))
		ended := l.receive(bytes.NewReader(append(sent, message...)), unconcerned{})
		if got := l.routes[2].candidates(); !slices.Equal(got, want) {
			t.Errorf("after a message to root %d and %v, root 2 is sought at %v", to, ended, got)
		}
		l.Close()
	}
}
