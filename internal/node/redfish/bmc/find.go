package bmc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/text"
)

// WholeNode is what a limit covers that leaves no part out.
const WholeNode = "node"

// maxPages bounds the reading of a collection, whose pages may lead in a circle.
const maxPages = 256

// Node is what a BMC offers for one of its nodes.
type Node struct {
	Model   string
	Off     bool     // when the search began
	Limits  []*Limit // one for the whole node, or some for parts that do not overlap
	LeftOut []string // other limits, each with the reason

	client     *Client
	systemPath string
}

// IsSystemOf reports whether two searches have found the same system.
func (n *Node) IsSystemOf(o *Node) bool { return n.systemPath == o.systemPath }

// Survey is what changes seldom: whether a node is off, and whether its limits are activated.
type Survey struct {
	Off         bool
	switchedOff map[*Limit]bool
}

// Survey may run beside other calls on the node's limits. It changes nothing until Note is called.
func (n *Node) Survey(ctx context.Context) (Survey, error) {
	var s system
	if err := n.client.getAtLeisure(ctx, n.systemPath, &s); err != nil {
		return Survey{}, err
	}
	seen := Survey{s.PowerState == "Off", map[*Limit]bool{}}
	for _, l := range n.Limits {
		var d dellAttributes // That is a large resource, so Read leaves it out.
		if l.switchPath != "" && n.client.getAtLeisure(ctx, l.switchPath, &d) == nil {
			seen.switchedOff[l] = d.Attributes.Setting == "Disabled"
		}
	}
	return seen, nil
}

// Note has later reads of the limits go by the survey.
func (s Survey) Note() {
	for l, off := range s.switchedOff {
		l.switchedOff = off
	}
}

// finder keeps the first error of a search. A resource that is merely missing is none, but one
// that could not be read might have been the right limit.
type finder struct {
	ctx    context.Context
	client *Client
	err    error
	system system
	node   Node
}

// Find looks for the limits of the system with that ID, or of the only one if that is "". If paths are given, they are the limits.
func (c *Client) Find(ctx context.Context, systemID string, paths []string) (*Node, error) {
	f := &finder{ctx: ctx, client: c}
	hosts := f.hosts()
	if err := f.chooseSystem(hosts, systemID); f.err != nil || err != nil {
		return nil, cmp.Or(f.err, err)
	}
	f.node = Node{Model: text.Printable(f.system.Model), Off: f.system.PowerState == "Off", client: c, systemPath: f.system.path}
	if len(paths) > 0 {
		f.takeNamed(paths, len(hosts))
	} else {
		f.search(len(hosts))
	}
	if f.err == nil && len(f.node.Limits) == 0 {
		f.err = errors.New("it offers no power limit in Controls, Power or EnvironmentMetrics; many BMCs show one only with a licence or newer firmware, and a vendor's own actions are not used")
	}
	return &f.node, f.err
}

func (f *finder) get(path string, into any) (found bool) {
	if path == "" || f.err != nil {
		return false
	}
	err := f.client.getAtLeisure(f.ctx, path, into)
	if !IsMissing(err) {
		f.err = err
	}
	return err == nil
}

func (f *finder) members(path string) (paths []string) {
	for range maxPages {
		var page collection
		if !f.get(path, &page) {
			return paths
		}
		for _, m := range page.Members {
			paths = append(paths, m.Path)
		}
		path = page.Next
	}
	if path != "" { // the rest might have had a limit
		f.err = fmt.Errorf("one of its collections has over %d pages", maxPages)
		return nil
	}
	return paths
}

// hosts returns the systems that are nodes. NVIDIA's baseboard is listed as a system too, but is part of one.
func (f *finder) hosts() (hosts []system) {
	for _, p := range f.members(serviceRoot + "Systems") {
		s := system{path: p}
		if f.get(p, &s) && (s.SystemType == "" || s.SystemType == "Physical") && !strings.HasPrefix(idOf(p), "HGX_") {
			s.ID = idOf(p)
			hosts = append(hosts, s)
		}
	}
	return hosts
}

func idOf(resourcePath string) string { return path.Base(resourcePath) }

func (f *finder) chooseSystem(hosts []system, id string) error {
	var ids []string
	for _, s := range hosts {
		if ids = append(ids, text.Printable(s.ID)); s.ID == id || id == "" && len(hosts) == 1 {
			f.system = s
			return nil
		}
	}
	switch slices.Sort(ids); { // BMCs list them in any order, and the first is taken for the first node.
	case len(hosts) == 0:
		return errors.New("it lists no physical system under /redfish/v1/Systems")
	case id == "":
		return fmt.Errorf("it serves %d nodes; give their names in nodes, and add `systems: [%s]`", len(hosts), strings.Join(ids, ", "))
	}
	return fmt.Errorf("it has no system %q, only %s", id, strings.Join(ids, ", "))
}

func (f *finder) takeNamed(paths []string, hosts int) {
	for _, p := range paths {
		p = strings.ReplaceAll(p, "{system}", f.system.ID)
		c := chassis{path: strings.Join(strings.SplitN(p+"////", "/", 6)[:5], "/")} // or the system, for a processor's limit
		f.get(c.path, &c)
		if l := f.limitAt(p, &c, f.isOwn(&c, hosts)); l != nil {
			f.node.Limits = append(f.node.Limits, l)
		} else if f.err == nil {
			f.err = fmt.Errorf("%s is named in limits, but has no power limit", p)
		}
	}
}

// search prefers one limit for the whole node. Failing that, it takes those of the parts.
func (f *finder) search(hosts int) {
	var whole, parts []*Limit
	var all []chassis
	for _, p := range f.members(serviceRoot + "Chassis") {
		if c := (chassis{path: p}); f.get(p, &c) {
			all = append(all, c)
		}
	}
	// A blade's own BMC lists one system, and may still show the enclosure that it shares with others.
	isBlade := slices.ContainsFunc(all, func(c chassis) bool { return c.ChassisType == "Blade" || c.ChassisType == "Sled" })
	for _, c := range all {
		own := f.isOwn(&c, hosts)
		if !own && hosts > 1 || isBlade && (c.ChassisType == "Enclosure" || c.ChassisType == "Rack") { // it may be another node's, or shared
			continue
		}
		for _, l := range f.limitsOf(&c, own) {
			if l.Covers == WholeNode {
				whole = append(whole, l)
			} else {
				parts = append(parts, l)
			}
		}
	}
	fit := slices.DeleteFunc(slices.Clone(whole), func(l *Limit) bool { return l.unfit != nil })
	if len(fit) == 0 {
		parts = append(parts, f.processorLimits(parts, hosts)...)
		fit = withoutOverlaps(parts)
	} else {
		fit = []*Limit{slices.MinFunc(fit, byPreference)}
	}
	if len(fit) == 0 { // Its reads then say what is wrong with it.
		fit = whole[:min(len(whole), 1)]
	}
	f.node.Limits = fit
	for _, l := range slices.Concat(whole, parts) {
		if l.unfit != nil && !slices.Contains(fit, l) {
			f.node.LeftOut = append(f.node.LeftOut, l.unfit.Error())
		} else if !slices.Contains(fit, l) {
			f.node.LeftOut = append(f.node.LeftOut, l.Path+" overlaps a limit that is used")
		}
	}
}

// isOwn reports whether a chassis is the node as a whole.
func (f *finder) isOwn(c *chassis, hosts int) bool {
	names := func(p string) func(link) bool {
		return func(l link) bool { return strings.TrimSuffix(l.Path, "/") == strings.TrimSuffix(p, "/") }
	}
	linked := slices.ContainsFunc(f.system.Links.Chassis, names(c.path)) || slices.ContainsFunc(c.Links.ComputerSystems, names(f.system.path))
	shared := hosts > 1 && (len(c.Links.ComputerSystems) > 1 || c.ChassisType == "Enclosure")
	isPart := slices.Contains([]string{"Component", "Module", "Card", "Zone", "StorageEnclosure"}, c.ChassisType) || strings.HasPrefix(idOf(c.path), "HGX_")
	return (linked || idOf(c.path) == f.system.ID) && !shared && !isPart && c.ChassisType != ""
}

// limitsOf leaves out NVIDIA's limits on peaks of microseconds, and a chassis's second view of a limit that it has as a control.
func (f *finder) limitsOf(c *chassis, own bool) (limits []*Limit) {
	add := func(p string) {
		if l := f.limitAt(p, c, own); l != nil {
			limits = append(limits, l)
		}
	}
	for _, p := range f.members(c.Controls.Path) {
		if !strings.Contains(idOf(p), "EDPp") {
			add(p)
		}
	}
	if len(limits) == 0 || own {
		add(c.EnvironmentMetrics.Path)
	}
	if own {
		add(c.Power.Path)
	}
	return limits
}

// processorLimits returns those that are listed under a system, for the kinds of processor that no chassis has a limit for.
func (f *finder) processorLimits(known []*Limit, hosts int) (limits []*Limit) {
	systems := []string{f.system.path}
	if hosts == 1 {
		systems = f.members(serviceRoot + "Systems")
	}
	for _, p := range systems {
		var s system
		f.get(p, &s)
		for _, processor := range f.members(s.Processors.Path) {
			var links struct{ EnvironmentMetrics link }
			covers := coverage(idOf(processor))
			if slices.ContainsFunc(known, func(l *Limit) bool { return strings.HasPrefix(l.Covers, covers) }) || !f.get(processor, &links) {
				continue
			}
			if l := f.limitAt(links.EnvironmentMetrics.Path, &chassis{path: processor}, false); l != nil {
				limits = append(limits, l)
			}
		}
	}
	return limits
}

// limitAt returns nil if the resource has no power limit.
func (f *finder) limitAt(p string, in *chassis, own bool) *Limit {
	var r resource
	if !f.get(p, &r) || r.kind() == "" {
		return nil
	}
	c, _ := r.asControl()
	l := &Limit{
		Path: p, Kind: r.kind(), Covers: coverage(cmp.Or(c.PhysicalContext, idOf(in.path))), client: f.client, home: in.path,
		Step: max(c.Increment.watts(), 1), Delay: time.Duration(min(max(c.ControlDelaySeconds.value, 0), 3600) * float64(time.Second)),
		Range: datasheet.Range{Min: cmp.Or(c.SettingRangeMin.watts(), c.AllowableMin.watts()), Max: cmp.Or(c.SettingRangeMax.watts(), c.AllowableMax.watts())},
	}
	if own && slices.Contains([]string{"", "Chassis", "SystemBoard", "PowerSubsystem"}, c.PhysicalContext) {
		l.Covers = WholeNode
	}
	if c.ControlMode != "" {
		l.activeMode = "Automatic"
	}
	if lenovo := c.Oem.Lenovo; lenovo != nil {
		l.Range = datasheet.Range{Min: cmp.Or(lenovo.GuaranteedInWatts.watts(), l.Range.Min), Max: cmp.Or(lenovo.CapacityMaxAC.watts(), l.Range.Max)}
		l.activeMode = strings.Replace(l.activeMode, "Automatic", "Manual", 1)
	}
	l.SuppliesOnly = l.Kind == Power && c.Oem.Lenovo == nil && l.Range.Max != 0
	if l.Kind == Power && f.system.ID == "System.Embedded.1" {
		f.findSwitch(l)
	}
	if !c.Sensor.Reading.given {
		l.sensorPath = cmp.Or(c.Sensor.DataSourceURI, f.sensorOf(in, l))
	}
	l.unfit = l.stateOf(&r).Unfit
	return l
}

func (f *finder) findSwitch(l *Limit) {
	var d dellAttributes
	p := serviceRoot + "Managers/iDRAC.Embedded.1/Oem/Dell/DellAttributes/System.Embedded.1"
	if f.get(p, &d) && d.Attributes.Setting != "" {
		l.switchPath, l.switchedOff, l.SuppliesOnly = p, d.Attributes.Setting == "Disabled", d.Attributes.Max.watts() == 0
		l.Range = datasheet.Range{Min: d.Attributes.Min.watts(), Max: cmp.Or(d.Attributes.Max.watts(), l.Range.Max)}
	}
}

// sensorOf returns a part's own power sensor, if its chassis has just one besides those of its regulators.
func (f *finder) sensorOf(c *chassis, l *Limit) string {
	if l.Covers == WholeNode {
		return ""
	}
	sensors := slices.DeleteFunc(f.members(c.Sensors.Path), func(p string) bool {
		var s sensor
		return !strings.Contains(idOf(p), "Power") || strings.Contains(idOf(p), "Vreg") || strings.Contains(idOf(p), "DRAM") || !f.get(p, &s) || s.ReadingType != "Power"
	})
	if len(sensors) != 1 {
		return ""
	}
	return sensors[0]
}
