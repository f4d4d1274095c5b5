package sim

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The node holds far more than its new range allows, and a successor must count all of that.
func TestARangeIsNarrowedDuringATakeover(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.lose(cutsTo(s.node(1)))
	s.save(state.Request{Kind: state.SetHardware, Nodes: "n1", Max: lowest + 100})
	s.depose(s.node(1))
	s.finish()
}

// An agent is restarted with a higher minimum, and then its first announcement turns up again.
func TestALateAnnouncementDoesNotTakeADeviceOutOfItsRange(t *testing.T) {
	s := newScript(t, 3, 4000)
	n := s.node(1)
	old := &wire.Announce{Node: n.name, Hardware: n.Describe(), Floor: lowest}
	n.kill()
	s.reinstall(n, datasheet.Sheet{Range: datasheet.Range{Min: 1500, Max: highest}, Device: n.sheet.Device}, 1500)
	n.start()
	s.until("it is served", func() bool { return n.limit() > 1500 })
	s.send(n.self(), s.leader().addr, old)
	s.wait(5 * time.Second)
	s.finish()
}

func TestADeviceThatTakesLessThanIsRegisteredGetsAllThatItTakes(t *testing.T) {
	s := newScript(t, 3, 4*(highest-lowest))
	n := s.node(1)
	n.kill()
	s.reinstall(n, datasheet.Sheet{Range: datasheet.Range{Min: lowest, Max: 2000}, Device: n.sheet.Device}, lowest)
	n.start()
	s.until("it is at its highest setting", func() bool { return n.limit() == 2000 })
	s.finish()
}
