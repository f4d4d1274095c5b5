package wire

import "testing"

func TestOnlyAMessageThatEndsBeforeTheOldestReleasesFieldsIsTooOld(t *testing.T) {
	id := HallID{Hall: "h"}
	for _, m := range []Message{&Announce{Node: "n"}, &Hello{}, &HallOffer{HallID: id}, &HallPing{HallID: id}} {
		data, wasOld := new(Encoder).Append(nil, m), false
		for cut := range data {
			read, err := new(Decoder).Decode(data[:len(data)-cut])
			if err != nil {
				continue
			}
			if isOld := IsTooOld(read); isOld && cut < 1 || wasOld && !isOld {
				t.Errorf("a %T without %d bytes is too old: %v", m, cut, isOld)
			}
			wasOld = IsTooOld(read)
		}
		if !wasOld {
			t.Errorf("no %T is too old", m)
		}
	}
}
