package main

import (
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

var loopLine = regexp.MustCompile(`msg="(?:using another core|manager started)".* address=\S+:(\d+)`)

// loopPorts returns those of a manager's present run, which has one for each of its loops.
func (h *harness) loopPorts(m *machine) (ports []string) {
	log, _ := os.ReadFile(h.dir + "/" + m.name + ".log")
	for _, found := range loopLine.FindAllStringSubmatch(string(log[strings.LastIndex(string(log), "--- started at "):]), -1) {
		ports = append(ports, found[1])
	}
	return ports
}

// loopFaults cut one loop of a manager from the roots, the nodes or both, while its siblings go on.
func (c *crew) loopFaults(rest float64) {
	h := c.h
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, rest))
		m := pick(r, h.managers)
		ports := h.loopPorts(m)
		if len(ports) < 2 {
			return
		}
		port, peers := pick(r, ports), pick(r, [][]*machine{h.present(), h.racks, join(h.present(), h.racks), some(r, h.racks, 5)})
		var ips []string
		for _, p := range peers {
			ips = append(ips, p.ip)
		}
		set := strings.Join(ips, ",")
		rules := []string{fmt.Sprintf("ip saddr %s udp sport %s ip daddr { %s } drop", m.ip, port, set), fmt.Sprintf("ip daddr %s udp dport %s ip saddr { %s } drop", m.ip, port, set)}
		ways := pick(r, [][]string{rules, rules, rules[:1], rules[1:]})
		var script strings.Builder
		script.WriteString("add table ip loop; add chain ip loop f { type filter hook forward priority 0 ; }")
		for _, rule := range ways {
			script.WriteString("; add rule ip loop f " + rule)
		}
		nft(script.String())
		h.count("cut of a loop", m.name, port, "of", ports, "from", len(peers), "machines", len(ways), "ways")
		sleep(between(r, 0.5, 7))
		nft("delete table ip loop")
		h.log("end of the cut of %s:%s", m.name, port)
	})
}

func nft(script string) {
	if out, err := exec.Command("nft", script).CombinedOutput(); err != nil {
		fatal("nft: %v: %s", err, out)
	}
}
