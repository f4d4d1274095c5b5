package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// The mock's figures are within those of the device redfish.
const (
	bmcSettle = 5 * sec
	bmcLate   = 8 * sec // the file's late
	bmcRest   = 400     // what a node that is capped through its GPUs draws beside them
)

// A part is what one limit covers: a GPU, or the whole node.
type part struct {
	least, most int64
	limit       int64  // 0 for none
	lost        int64  // the limit that it had before its BMC lost that, until it is written again
	tails       []step // earlier settings, each with the time until which it may be drawn
	counted     []step // the same, of what it counts for
	recent      []step // its draw in the last second
}

func (p *part) setting() int64 { return cmp.Or(p.limit, p.most) }

// counts returns what the promises hold the part to. They excuse a lost limit.
func (p *part) counts() int64 { return cmp.Or(p.lost, p.setting()) }

func (p *part) set(limit, lost int64) {
	p.tails, p.counted = append(p.tails, step{now() + bmcSettle, p.setting()}), append(p.counted, step{now() + bmcSettle, p.counts()})
	p.limit, p.lost = limit, lost
}

// highest drops the settings whose time has passed, and returns the highest of the rest and the present one.
func highest(tails *[]step, t, present int64) int64 {
	*tails = slices.DeleteFunc(*tails, func(s step) bool { return s.at <= t })
	for _, s := range *tails {
		present = max(present, s.watts)
	}
	return present
}

// bmc is one node and its Redfish service.
type bmc struct {
	mu       *sync.Mutex // of all of them
	log      func(f string, a ...any)
	name     string
	parts    []*part
	demand   int64
	off      bool   // neither it nor its node has power
	fault    string // silent, errors, refuses, forgets, late or none
	stuck    int64  // if not 0, what the node draws, whatever its limits
	caught   bool   // it then counts at its highest setting
	hidden   int    // how many of the last parts it does not list
	sessions map[string]bool
	boots    int
}

func (b *bmc) rest() int64 { return int64(min(len(b.parts)-1, 1)) * bmcRest }

// measure returns the node's sums, and feeds its sensors.
func (b *bmc) measure(t int64) (s sums) {
	if b.off {
		return s
	}
	s = sums{b.rest(), b.rest(), b.rest()}
	for _, p := range b.parts {
		draw := min(highest(&p.tails, t, p.setting()), (b.demand-b.rest())/int64(len(b.parts)))
		if b.stuck != 0 {
			draw = (b.stuck - b.rest()) / int64(len(b.parts))
		}
		for p.recent = append(p.recent, step{t, draw}); p.recent[0].at < t-sec; {
			p.recent = p.recent[1:]
		}
		s = sums{s.settings + p.counts(), s.bounds + highest(&p.counted, t, p.counts()), s.draw + draw}
	}
	if b.caught {
		s.settings, s.bounds = maxW, maxW
	}
	return s
}

const redfish = "/redfish/v1"

func (b *bmc) limitPath(i int) string {
	if len(b.parts) == 1 {
		return redfish + "/Chassis/Node/Controls/NodePowerLimit"
	}
	return fmt.Sprint(redfish, "/Systems/Node/Processors/GPU_", i, "/EnvironmentMetrics")
}

func link(path string) body { return body{"@odata.id": redfish + path} }

func members(paths ...string) body {
	links := []body{}
	for _, p := range paths {
		links = append(links, link(p))
	}
	return body{"Members": links, "Members@odata.count": len(links)}
}

// tree returns the resources that the BMC now has.
func (b *bmc) tree() map[string]body {
	tree := map[string]body{
		"":              {"Systems": link("/Systems"), "Chassis": link("/Chassis"), "Links": body{"Sessions": link("/SessionService/Sessions")}},
		"/Systems":      members("/Systems/Node"),
		"/Chassis":      members("/Chassis/Node"),
		"/Systems/Node": {"Id": "Node", "SystemType": "Physical", "PowerState": "On", "Processors": link("/Systems/Node/Processors"), "Links": body{"Chassis": []body{link("/Chassis/Node")}}},
		"/Chassis/Node": {"Id": "Node", "ChassisType": "RackMount"},
	}
	var gpus []string
	for i, p := range b.parts[:len(b.parts)-b.hidden] {
		var sum float64
		for _, s := range p.recent {
			sum += float64(s.watts)
		}
		sensor := body{"Reading": sum / float64(max(len(p.recent), 1)) * (0.997 + 0.006*rand.Float64())}
		control := body{"SetPoint": p.limit, "ControlMode": "Automatic", "AllowableMin": p.least, "AllowableMax": p.most}
		if p.limit == 0 {
			control["SetPoint"], control["ControlMode"] = nil, "Disabled"
		}
		path := strings.TrimPrefix(b.limitPath(i), redfish)
		if len(b.parts) == 1 {
			control["ControlType"], control["PhysicalContext"], control["SetPointUnits"], control["Sensor"] = "Power", "Chassis", "W", sensor
			tree["/Chassis/Node"]["Controls"], tree["/Chassis/Node/Controls"], tree[path] = link("/Chassis/Node/Controls"), members(path), control
			break
		}
		gpus = append(gpus, strings.TrimSuffix(path, "/EnvironmentMetrics"))
		tree[gpus[i]], tree[path] = body{"ProcessorType": "GPU", "EnvironmentMetrics": link(path)}, body{"PowerLimitWatts": control, "PowerWatts": sensor}
	}
	tree["/Systems/Node/Processors"] = members(gpus...)
	return tree
}

func (b *bmc) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var change struct {
		SetPoint        float64
		PowerLimitWatts struct{ SetPoint float64 }
	}
	_ = json.NewDecoder(r.Body).Decode(&change) // only a PATCH has one
	if r.Method == http.MethodPatch {
		sleep(0.05 + rand.Float64()/4)
	}
	b.mu.Lock()
	status, answer := b.answer(w.Header(), r, int64(change.SetPoint+change.PowerLimitWatts.SetPoint))
	b.mu.Unlock()
	if status == 0 {
		select {
		case <-r.Context().Done():
		case <-time.After(3 * time.Second):
		}
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(answer) // the agent may be gone
}

// answer returns a status of 0 for none.
func (b *bmc) answer(header http.Header, r *http.Request, watts int64) (int, body) {
	path := strings.TrimSuffix(strings.TrimPrefix(r.URL.Path, redfish), "/")
	switch {
	case b.off || b.fault == "silent":
		return 0, nil
	case b.fault == "errors":
		return http.StatusServiceUnavailable, body{}
	case r.Method == http.MethodPost:
		token := fmt.Sprint(rand.Int63())
		b.sessions[token] = true
		header.Set("X-Auth-Token", token)
		header.Set("Location", redfish+"/SessionService/Sessions/"+token)
		return http.StatusCreated, body{"Id": token}
	case path != "" && !b.sessions[r.Header.Get("X-Auth-Token")]:
		return http.StatusUnauthorized, body{}
	case r.Method == http.MethodDelete:
		delete(b.sessions, r.Header.Get("X-Auth-Token"))
		return http.StatusOK, body{}
	case r.Method == http.MethodPatch:
		return b.write(r.URL.Path, watts), body{}
	}
	if resource := b.tree()[path]; resource != nil {
		return http.StatusOK, resource
	}
	return http.StatusNotFound, body{}
}

func (b *bmc) write(path string, watts int64) (status int) {
	for i, p := range b.parts[:len(b.parts)-b.hidden] {
		if path != b.limitPath(i) {
			continue
		}
		land := func() { p.set(watts, 0); b.log("%s part %d has %d W", b.name, i, watts) }
		switch boots := b.boots; {
		case watts < p.least || watts > p.most || b.fault == "refuses":
			return http.StatusBadRequest
		case b.fault == "late":
			time.AfterFunc(time.Duration(rand.Int63n(bmcLate-sec)), func() {
				b.mu.Lock()
				defer b.mu.Unlock()
				if b.boots == boots {
					land()
				}
			})
			return 0
		case b.fault != "forgets":
			land()
		}
		return http.StatusOK
	}
	return http.StatusNotFound
}
