package mock

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"wattlease/internal/base/power"
)

// Style is where a BMC keeps a node's limits.
type Style string

// The styles.
const (
	Controls Style = "controls" // one Control for the node
	Power    Style = "power"    // the older Power resource, which gives no lowest limit
	Metrics  Style = "metrics"  // the chassis's EnvironmentMetrics
	GPUs     Style = "gpus"     // the EnvironmentMetrics of each of four GPUs, and none for the node
)

// Rest is what a node of the style GPUs draws beside them.
const Rest = 400 * power.Watts(1)

const (
	root     = "/redfish/v1"
	sessions = root + "/SessionService/Sessions"
)

type object = map[string]any

func link(path string) object { return object{"@odata.id": path} }

func members(paths ...string) object {
	links := []object{}
	for _, p := range paths {
		links = append(links, link(p))
	}
	return object{"Members": links, "Members@odata.count": len(links)}
}

func systemID(index int) string { return fmt.Sprint("Node", index) }

// limitPath returns where one of a node's limits is, under the service root.
func (s Style) limitPath(node, limit int) string {
	switch id := systemID(node); s {
	case Power:
		return "/Chassis/" + id + "/Power"
	case Metrics:
		return "/Chassis/" + id + "/EnvironmentMetrics"
	case GPUs:
		return fmt.Sprintf("/Systems/%s/Processors/GPU_%d/EnvironmentMetrics", id, limit)
	default:
		return "/Chassis/" + id + "/Controls/NodePowerLimit"
	}
}

// limitAt returns nil if the path is not a limit's.
func (b *BMC) limitAt(path string) (*node, *limit) {
	for i, n := range b.nodes {
		for j := range n.limits {
			if path == root+b.config.Style.limitPath(i, j) {
				return n, &n.limits[j]
			}
		}
	}
	return nil, nil
}

// resource returns any but a limit, or nil.
func (b *BMC) resource(path string) object {
	var systems, chassis []string
	for i, n := range b.nodes {
		system, own := root+"/Systems/"+systemID(i), root+"/Chassis/"+systemID(i)
		systems, chassis = append(systems, system), append(chassis, own)
		limit := root + b.config.Style.limitPath(i, 0)
		var gpus []string
		for j := 0; b.config.Style == GPUs && j < len(n.limits); j++ {
			if gpus = append(gpus, fmt.Sprintf("%s/Processors/GPU_%d", system, j)); path == gpus[j] {
				return object{"ProcessorType": "GPU", "EnvironmentMetrics": link(path + "/EnvironmentMetrics")}
			}
		}
		switch path {
		case system:
			return object{
				"Id": systemID(i), "Model": "wattlease mock", "SystemType": "Physical", "PowerState": map[bool]string{false: "On", true: "Off"}[n.fault == Off],
				"Processors": link(system + "/Processors"), "Links": object{"Chassis": []object{link(own)}},
			}
		case system + "/Processors":
			return members(gpus...)
		case own:
			body := object{"Id": systemID(i), "ChassisType": "Blade"}
			if below, isOwn := strings.CutPrefix(limit, own+"/"); isOwn {
				name, _, _ := strings.Cut(below, "/")
				body[name] = link(own + "/" + name)
			}
			return body
		case own + "/Controls":
			return members(limit)
		}
	}
	return map[string]object{root + "/Systems": members(systems...), root + "/Chassis": members(chassis...)}[path]
}

// sensorNoise is within the error of the redfish device.
const sensorNoise = 0.003

func (n *node) describe(l *limit, now time.Time) object {
	var setPoint, reading any
	if l.setPoint != 0 {
		setPoint = int(l.setPoint)
	}
	if n.fault != Blind {
		reading = math.Round(float64(n.draw(l, now)) * (1 + sensorNoise*(2*rand.Float64()-1)))
	}
	exception := map[bool]string{false: "NoAction", true: "HardPowerOff"}[n.fault == PowerOff]
	control := object{
		"SetPoint": setPoint, "ControlMode": map[bool]string{false: "Automatic", true: "Disabled"}[l.disabled],
		"AllowableMin": int(n.part(n.config.Min)), "AllowableMax": int(n.part(n.config.Max)),
	}
	switch n.config.Style {
	case Power:
		return object{"PowerControl": []object{{
			"PowerConsumedWatts": reading, "PowerCapacityWatts": int(n.config.Max), "PowerLimit": object{"LimitInWatts": setPoint, "LimitException": exception},
		}}}
	case Metrics, GPUs:
		return object{"PowerLimitWatts": control, "PowerWatts": object{"Reading": reading}}
	case Controls:
	}
	control["ControlType"], control["PhysicalContext"], control["SetPointUnits"] = "Power", "Chassis", "W"
	control["Sensor"], control["Oem"] = object{"Reading": reading}, object{"Hpe": object{"LimitException": exception}}
	return control
}

// change returns the members that a PATCH gives the limit, under a Control's names, or nil if it has another style's shape.
func (s Style) change(body object) object {
	switch s {
	case Power:
		if list, _ := body["PowerControl"].([]any); len(list) == 1 {
			first, _ := list[0].(object)
			if limit, _ := first["PowerLimit"].(object); len(limit) == 1 {
				return object{"SetPoint": limit["LimitInWatts"]}
			}
		}
		return nil
	case Metrics, GPUs:
		change, _ := body["PowerLimitWatts"].(object)
		return change
	case Controls:
	}
	return body
}
