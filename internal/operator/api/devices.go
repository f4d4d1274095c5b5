package api

// What is known against a device, or is being found out.
const (
	DeviceQuarantined = "quarantined" // it was caught above its setting, and counts at its highest
	DeviceTesting     = "testing"     // an operator's test waits for a load
)

// Devices names the devices that are to be tested, or cleared.
type Devices struct {
	Change
	Nodes string `json:"nodes"`
}

// Untested counts the nodes whose readings would be the same if their devices ignored their settings.
// A change is enforced on the word of their devices. The counts are as of the answer.
type Untested struct {
	Silent      int `json:"silent" doc:"Nodes that do not answer"`
	Unheard     int `json:"unheard" doc:"Nodes whose managers or halls have not reported to this leader, as just after an election. They may well answer"`
	NotHeldBack int `json:"not_held_back" doc:"Nodes that want no more than their settings, so that no sensor shows them obeying"`
}

// Untested counts those among some nodes.
func (u Usage) Untested() Untested {
	return Untested{Silent: u.Nodes - u.Answering, NotHeldBack: max(u.Answering-u.Throttled, 0)}
}
