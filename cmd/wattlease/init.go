package main

import (
	"fmt"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/root/rootd"
)

// clusterFlag is embedded by the commands that read the directory which init wrote.
type clusterFlag struct {
	Cluster string `help:"Directory that init wrote, or its cluster file." default:"/etc/wattlease" env:"WATTLEASE_CLUSTER" placeholder:"DIR"`
}

type initCommand struct {
	Dir          string         `arg:"" help:"Directory to create. It must be empty or absent."`
	Nodes        string         `required:"" help:"Every node, as a Slurm hostlist such as 'n[0001-9600]'. At most 250000." placeholder:"HOSTLIST"`
	Cap          power.Watts    `required:"" help:"The first cap, such as 24MW." placeholder:"POWER"`
	Feed         power.Watts    `help:"What the building can supply. No cap may be higher. The default is the first cap." placeholder:"POWER"`
	Roots        []string       `required:"" help:"Addresses of 3 to 7 roots. Four or six go on by themselves if one stays dead after a power cut. With six, one can also be rebooted while another is down. The default port is 7400." placeholder:"HOST[:PORT]"`
	Min          power.Watts    `default:"1.2kW" help:"Lowest setting that the hardware takes, and every node's first floor."`
	Max          power.Watts    `default:"3.1kW" help:"Highest setting that the hardware takes."`
	Device       string         `default:"ideal" help:"The capping hardware: ideal, inband, bmc, gpu, redfish, or figures such as write=20ms,settle=100ms."`
	Types        []cluster.Type `name:"type" sep:"none" help:"Nodes with other hardware, such as 'name=cpu nodes=n[6401-9600] min=300W max=900W device=bmc'. Repeat it for each type." placeholder:"'KEY=VALUE ...'"`
	ReclaimAfter string         `help:"For how long after its deadline a silent node's watts stay reserved, or never. The default is 0s." placeholder:"TIME"`
	WhenCutOff   string         `help:"What a node does when its grants stop. The default is floor." placeholder:"floor|keep"`
	EnclaveSize  int            `default:"256" help:"Nodes in each of the first enclaves, 64 to 512."`
	FollowJobs   bool           `help:"Regroup enclaves as jobs start and end."`
}

const initAdvice = `Created a cluster of %d nodes under a cap of %v in %s.

Copy cluster.yaml to /etc/wattlease on every machine, and beside it:
  on each root        ca.pem and roots/        then run: wattlease root --id N --create --cap CAP
  on each manager     managers/                then run: wattlease manager --id N
  on each node        nodes/NAME.key           then run: wattlease node
  for the first admin ca.pem and admin.token   then run: wattlease status
CAP is the cap on the day that you run this. The roots take none from a file, which may be out of date. Without --cap, say "wattlease cap set".
Keep ca.key here, and copy it to no machine. It is a secret that only "root add" needs.
`

func (c *initCommand) Run() error {
	device, err := datasheet.Parse(c.Device)
	if err != nil {
		return fmt.Errorf("--device: %w", err)
	}
	config := cluster.Config{
		Dir: c.Dir, Roots: c.Roots, Nodes: c.Nodes, Cap: c.Cap, Feed: c.Feed,
		Min: c.Min, Max: c.Max, Device: device, Types: c.Types,
		Holds:       datasheet.HoldSpec{ReclaimAfter: c.ReclaimAfter, WhenCutOff: c.WhenCutOff},
		EnclaveSize: c.EnclaveSize, FollowJobs: c.FollowJobs,
	}
	if err := config.Complete(); err != nil {
		return err
	}
	if err := rootd.CheckFile(&config); err != nil {
		return err
	}
	created, _, err := cluster.Create(config)
	if err != nil {
		return err
	}
	names, err := created.NodeNames()
	if err != nil {
		return err
	}
	if err := created.WriteNodeKeys(names); err != nil {
		return err
	}
	fmt.Printf(initAdvice, len(names), created.Cap, created.Dir)
	adviseOnRoots(created)
	return nil
}

func adviseOnRoots(created *cluster.Config) {
	if advice := cluster.AdviceOnRoots(len(created.Roots)); advice != "" {
		fmt.Printf("\nFour or six roots are recommended: %s.\n", advice)
	}
}

type nodeKeyCommand struct {
	clusterFlag
	Nodes string `arg:"" help:"The nodes, as a hostlist."`
}

func (c *nodeKeyCommand) Run() error {
	config, err := cluster.LoadForNodes(c.Cluster)
	if err != nil {
		return err
	}
	names, err := cluster.ExpandNodes(c.Nodes)
	if err != nil {
		return err
	}
	if err := config.WriteNodeKeys(names); err != nil {
		return err
	}
	for _, name := range names {
		fmt.Println(config.NodeKeyFile(name))
	}
	return nil
}
