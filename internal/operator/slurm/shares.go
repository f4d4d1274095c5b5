package slurm

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
)

// sharesDeadline is how long the list of jobs waits for their shares. The roots keep those that they have.
const sharesDeadline = 5 * time.Second

// allocationFields are in the order in which readShares reads them.
var allocationFields = []string{"JobID", "NodeList", "tres-alloc", "tres-per-node", "tres-per-job"}

// These find counts in lists such as "cpu=8,node=2,gres/gpu=4,gres/gpu:a100=4", and in requests such as "gres:gpu:a100:2".
var (
	allocatedNodes = regexp.MustCompile(`(?:^|,)node=(\d+)`)
	allocatedCPUs  = regexp.MustCompile(`(?:^|,)cpu=(\d+)`)
	allocatedGPUs  = regexp.MustCompile(`(?:^|,)gres/gpu=(\d+)`)
	askedGPUs      = regexp.MustCompile(`^(?:gres[:/])?gpu(?::[^:=]*[^:=\d][^:=]*)?(?:[:=](\d+))?$`)
)

// sharing says what jobs hold of their nodes. It is empty if Slurm gives out only whole nodes.
type sharing struct {
	cpus        map[string]int        // of each node
	allocations map[string]allocation // by job number
}

// allocation is what a job has of all its nodes together, and what it asked for, in Slurm's words.
type allocation struct{ allocated, perNode, perJob string }

// readShares asks Slurm, if that gives out parts of nodes.
func readShares(ctx context.Context) (s sharing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sharesDeadline)
	defer cancel()
	if config, _ := readConfig(ctx, "SelectType"); !strings.HasPrefix(config["SelectType"], "select/cons_") {
		return s, nil // if scontrol has failed, the next reconciliation asks again
	}
	s.cpus, s.allocations = map[string]int{}, map[string]allocation{}
	err := command{args: []string{"sinfo", "--all", "--local", "--exact", "--noheader", "--format=%c %N"}}.read(ctx, func(line string) error {
		count, nodes, _ := strings.Cut(line, " ")
		cpus, _ := strconv.Atoi(count)
		return hostlist.Each(nodes, func(name []byte) { s.cpus[string(name)] = cpus })
	})
	if err != nil {
		return sharing{}, fmt.Errorf("sinfo failed: %w", err)
	}
	separator := "|" + newSecret()
	format := "SQUEUE_FORMAT2=" + strings.Join(allocationFields, ":"+separator+",") + ":" + separator
	err = command{args: squeueArgs, variables: []string{format}, recordEnd: separator + "\n"}.read(ctx, func(line string) error {
		if f := strings.Split(line, separator); len(f) == len(allocationFields) && f[1] != "" { // or it waits
			s.allocations[f[0]] = allocation{f[2], f[3], f[4]}
		}
		return nil
	})
	if err != nil {
		return sharing{}, fmt.Errorf("squeue failed: %w", err)
	}
	return s, nil
}

// shareOf returns what a job holds of its average node. Slurm counts GPUs among what it has allocated only if it accounts for them, so otherwise the job's request serves.
// A job with all its nodes' CPUs has no share. The allocation may be for more nodes than are named, since squeue leaves out those whose epilogs are over,
// or for fewer, since accounting may not yet know of a resize.
func (s sharing) shareOf(nodes string, a allocation) api.Share {
	var named, theirCPUs float64
	_ = hostlist.Each(nodes, func(name []byte) { named, theirCPUs = named+1, theirCPUs+float64(s.cpus[string(name)]) }) // one that waits has none
	count, cpus := cmp.Or(numberIn(a.allocated, allocatedNodes), named), numberIn(a.allocated, allocatedCPUs)
	if cpus == 0 || cpus*named >= theirCPUs*count {
		return api.Share{}
	}
	gpus := cmp.Or(numberIn(a.allocated, allocatedGPUs), gpusIn(a.perNode)*count, gpusIn(a.perJob))
	return api.Share{GPUs: gpus / count, CPUs: cpus / count}
}

func numberIn(text string, pattern *regexp.Regexp) (number float64) {
	if found := pattern.FindStringSubmatch(text); found != nil {
		number, _ = strconv.ParseFloat(cmp.Or(found[1], "1"), 64)
	}
	return number
}

func gpusIn(request string) (sum float64) {
	for item := range strings.SplitSeq(request, ",") {
		sum += numberIn(item, askedGPUs)
	}
	return sum
}

// addShares gives records the shares that squeue has just listed. Those that it has forgotten, as before a resize, come from Slurm's accounting.
func (d *dater) addShares(ctx context.Context, records []record) {
	forgotten := map[recordKey]*record{}
	var keys []recordKey
	for i := range records {
		r := &records[i]
		if listed, known := d.queue[r.id()]; known && listed.start.Unix() == r.start && !r.resized {
			r.share = d.sharing.shareOf(r.nodes, d.sharing.allocations[listed.number])
		} else if d.sharing.cpus != nil {
			forgotten[r.key], keys = r, append(keys, r.key)
		}
	}
	_ = readSacctOf(ctx, keys, []string{"AllocTRES%1000"}, nil, func(key recordKey, f []string) { // without them, the dates are still right
		if r := forgotten[key]; r != nil {
			had := d.sharing.allocations[key.number] // only squeue knows what it asked for
			had.allocated = f[0]
			r.share = d.sharing.shareOf(r.nodes, had)
		}
	})
}
