package wire

import (
	"encoding/hex"
	"slices"
	"testing"
)

func TestAnOlderAgentsTallyIsRead(t *testing.T) {
	data, _ := hex.DecodeString("130102013507090688278407a01fc03e1e00640000000132b0090000000000000000000000000000b817d00f0000000000000000000000000000")
	want := []Tally{{Job: 7, ID: 9, Seq: 5000, Millis: 4000, Joules: 8000, Withheld: 30, Throttled: [Causes]uint64{ByCap: 100}}}
	if m, err := new(Decoder).Decode(data); err != nil || !slices.Equal(m.(*Tallies).List, want) {
		t.Errorf("%+v, %v", m, err)
	}
}
